# Nodes disagreed on a pull's payload, and resent it without end

Found by the `pulls`, `commands` and `seeds` testers, all models, at the start of the round: `pull_mixes_two_shard_versions`,
`pull_stalls_after_gateway_restart` and `collector_deletes_content_of_pending_pull`, and the failing seeds "never stored it" and 7301682.

**How it showed.** A 2 MiB shard crossed the uplink 28 times in 45 s and never finished. A pass stored no byte after a gateway restart. The collector
deleted the version that the owner served. In the simulator, a node counted ranges that its peer never stored, and one aborted.

**Cause.** Range state was keyed by the transfer id, although the file, its encoding and its segment size could change under that id. A shard that was
put after the ticket was looked up by each gateway separately, and each derived the segment size from its plan and clock.

**Fix.** A gateway replies only with a file that the pull log names. One that turns up later gets a record of its own, and the conditional append lets
only one gateway choose it. Pulls always have segments of 16 KiB. Fragments, claims, rejections and demands carry a payload tag, and a change of the
tag drops the ranges. Queued chunks, reads and fragments on a link carry the entry's payload generation, so their outcomes cannot touch a later
payload. The node sends its request to every station from which it demands ranges, and after a rollback it supersedes a higher revision that the
ground holds.

A tag in the custody signal alone was rejected: it silences the checker and leaves the hang.

**Cost.** Up to 5 bytes in each of those messages, and one more log record for a late shard. On uplinks of 100 Mbit/s or more, segments are smaller
than before, which adds under 0.2%. Nodes of 0.3.0 ignore the tag and send none, so the check needs both ends of a hop upgraded.

**Tests.** `tests/custody/ledger/payload_identity_test.cpp`; `test_pull_that_precedes_its_put_keeps_the_first_content_on_a_new_gateway`; the histories
`pull_stalls_after_gateway_restart`, `segment_size_differs_*`, `stale_chunk_after_payload_change`, `gateways_serve_different_payloads` and
`full_store_selects_other_payload`.
