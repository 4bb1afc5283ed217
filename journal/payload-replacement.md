# A pull whose satellite cannot decode its payload

**Problem.** A ticket fixes the payload by the version that the satellite last announced. If a satellite of 0.4.0 then replaced it, the pull failed in orbit as `content_invalid`, and the ground listed it as queued.

| Option | Verdict |
|---|---|
| Only show the failure on the ground | The stream stays blocked. |
| Log a new ticket with another payload | The node's signed request has the old content, and overrides every reply. |
| Offer a replacement, as for a shard that was lost and put again | 0.4.0 understands that. But it ignores the offer once it has the whole payload, which a station may have prefetched. |
| **That, and each demand says what its node decodes** | Chosen. A station withholds the payload, so the replacement is always in time, also if no gateway is reachable in the first pass. |

The offer names a failure only once the node has adopted the pull. An earlier one would make 0.4.0 list the pull as `failed` for a moment, which ends `obt wait`. If the shard was deleted or replaced meanwhile,
no other payload exists, and both ends list the pull as `failed` with that cause until the content is put again.

**Test.** `test_pending_pull_reaches_a_replacement_satellite_of_the_old_release`.
