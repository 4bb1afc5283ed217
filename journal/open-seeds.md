# Histories that still fail

The target is no failure in 1,000,000 random seeds, and none in 1,000 seeds for each pair of fault kinds. It is missed.

| Sweep | Runs | Failures |
|---|---|---|
| `--seeds 2000000..2799999` | 800,000 | 166 |
| `--seeds 1002000000..1002199999`, with checkpoints | 200,000 | 69 |
| `--seeds 2000000..2001023 --fault-pairs`, of which 992 seeds finished | 773,760 | 46 |

The [checker](strict-checker.md) is stricter than that of 23e9e9e, which failed 46 of 150,000, and the histories have more kinds of
fault. Its first sweep failed 17% of the seeds. Several fixes and one exemption are newer than this sweep, and later code gives a
seed other timing. No run crashed, and none published wrong bytes.

Of 229 minimized failures, 145 need a store that has lost records. Only those with a cause below were read.

| Count | Violation | Cause |
|---|---|---|
| 41 | A file overtakes another | Four that were read need a restore, a wiped gateway and a lost orbital disk. The checker now excuses that if every gateway has lost the order. |
| 27 | A station keeps a push | In one, a restore lost a delta and its base. The gateway keeps the copies, and the simulated operator never abandons a missing file. |
| 19 | A false `gateway_slow` | In one, the link was idle during the comparison. |
| 19 | A spilled chunk stays | |
| 14 | A push is `recovered` although its node lost no disk | Those seen follow expired or restored records. |
| 13 | A gateway counts ranges that a station never stored | One is of a pull, after a rollback of the gateway. |
| 12 | `store_request_failed` outlives its cause | A failed recompression is retried after up to 10 minutes. |
| 11 | An absent file stays `visible` | |
| 9 | A stream waits for an occupied sequence number | Every record and every node has forgotten a file that still exists. The operator must move it. |
| 3 | A file is published twice | One follows expired records. |
| 1 | A gateway released a file that was not durable | It followed a failed sync and a bit flip of a hard-linked payload. Not explained. |
| 112 | Others: mostly stalls and stale reasons, with a few wrong `failed` states and evictions | In one, a missing spilled chunk made the gateway discard its intact neighbours. |

## Causes after a loss of records

Of those 145 histories, 52 passed with later code, which may only have changed their timing. These fixes leave 64.

| Fixed cause | History |
|---|---|
| A missing spilled chunk made the gateway discard 64 KiB, or a whole read, with intact segments that had no other copy. | `missing_spilled_chunk_in_staging`, `missing_spilled_chunk_in_read` |
| A push behind the cursor was written to `recovered/` although its file was visible and only its record was lost. | `passed_push_without_record` |
| Any staging error sent a missing file to `recovered/`. Now only an occupied path does. | `staging_error_of_missing_file` |
| Lost ordinals were restored only beside a new chain, and a cursor kept the ordinal that it had guessed. | `expired_ordinal_without_new_chain` |
| A closed log staged files before it had reserved the stored sequence numbers, and told the operator to delete a valid file. | `staging_in_closed_log`, `staging_error_before_closed_log` |
| A replayed publication record cancelled the restatement of the file's loss. | `restated_loss_and_replayed_record` |
| A cached status with `is_missing` hid a second loss from the database. | `file_lost_by_two_restores` |
| A push that arrived after its logged abandonment was never released if the outcome was only in the database. | `abandonment_only_in_database` |
| Beside an undecided chain, a restored ordinal waited for a survey. A push was `recovered`, and its successor then waited for it. | `expired_ordinal_with_undecided_chain` |

The open causes come from reading the named seeds. The counts are of histories with the same violation.

| Count | Seeds | Open cause |
|---|---|---|
| 14 | 2574371 | A restore returns spilled chunks of a final transfer. They stay until the hourly cleanup, which a new epoch should start. |
| 9 | 2437639, 1002150022 | A missing delta has lost its base. Gateway and station keep its copies until it is abandoned. |
| 8 | 2228776, 2170439 | Every record and receipt of a file is lost, so no epoch reserves its sequence number. |
| 4 | 2330944 | A pull overtakes another after the store and the gateway have lost its ticket. |
| 4 | 2368845 | An absent file stays `visible`. In this seed, two restores between probes fail no receipt. |
| 3 | 2006128 | `streams_await_report` stays while the survey awaits a destroyed gateway. |
| 2 | 2043713, 2152016 | A chain whose link has expired is adopted after its successor, and two pushes wait for each other. |
| 2 | 2235554, 2634967 | Abandoning predecessors ends a visible push whose record has expired. |
| 18 | | Not explained. |

`ChainVerifier` still discards a local payload in units of 64 KiB, because it does not store `segment_bytes`.

`find_order_loss` needs an expired or damaged record of the transfer's own node, or a restore, and on every gateway a wipe or a
snapshot without the transfer's manifest. It is still wider than the limit `forgotten_fact`: the trace does not show which record
has the order, so any restore between the submission and the file's appearance counts.

## False reports of custody without a durable copy

In seeds 2236229 and 2000404 the checker was wrong. A station had copied a pull's payload from another pull, so the trace had
`kStored` without `kSent`. A power loss then undid its eviction, or a rollback its release. The audit of the synced bytes passed,
but `CopyTracker` let a restart recover only sent ranges. It now counts a pull's stored ranges too
(`rollback_restores_deduplicated_pull`).

## The sweep of b2af296

After the fixes above, 173 of 971,875 fresh seeds failed, from 7,000,000 and from 1,007,000,000. The sweep was stopped before its last 28,125 seeds.
The pairs of fault kinds were not repeated. These failures have not been traced; `#` stands for a number or a name.
Seed 7301682 aborts on the invariant at `manifest/fragment.cpp:11`. In 7178995 and 7756118 a gateway confirms ranges that are not durable.

| Count | Seeds | First violation |
|---|---|---|
| 40 | 7133511, 7211934 | custody at # s, row #: archive-# treats # as acknowledged by gs-#, which never stored it |
| 23 | 7139717, 7173979 | stream_order at # s, row #: # became visible before row # was visible or abandoned |
| 19 | 7015516, 7037947 | liveness at # s: gs-# still lists push row-#.bin as active (forwarding to archive-#) |
| 13 | 7224460, 7252709 | liveness at # s: the spilled chunk # was never deleted |
| 11 | 7042761, 7117397 | liveness at # s: sat-# still lists push row-#.bin as queued (# exists with other content: move or de |
| 6 | 7130124, 7440317 | custody at # s, row #: archive-# reports it failed (sat-# has lost the file and its manifest, and no |
| 5 | 7233913, 7242853 | liveness at # s: sat-# still lists push row-#.bin as active (in custody on the ground; waiting for t |
| 5 | 7103576, 7255372 | no_silent_drop at # s: archive-# lists the false problem gateway_slow (archive-# has handed its orbi |
| 4 | 7205764, 7643015 | custody at # s, row #: the ground has not rebuilt a second copy of # |
| 4 | 7172379, 7535473 | no_silent_drop at # s, row #: sat-# reports it recovered although its node has not lost it |
| 3 | 7025742, 7782663 | stream_order at # s, row #: # has no higher sequence than the earlier # |
| 3 | 7380499, 7741527 | no_silent_drop at # s, row #: sat-# reports it visible with sequence=#, but archive-# reports it aba |
| 2 | 7075440, 7605507 | custody at # s, row #: gs-# treats # as acknowledged by sat-#, which never stored it |
| 2 | 7232848, 7620022 | custody at # s, row #: archive-# treats # as acknowledged by sat-#, which never stored it |
| 2 | 7395511, 1007156118 | no_silent_drop at # s: archive-# lists the false problem store_request_failed (cannot recompress the |
| 2 | 7333825, 1007029919 | bounded_resend at # s, row #: gs-# resent #, which sat-# had acknowledged |
| 2 | 7357515, 7705921 | no_silent_drop at # s: archive-# lists the false problem publication_blocked (publication for # is r |
| 2 | 7413260, 7437230 | no_silent_drop at # s: archive-# lists the false problem store_request_failed (cannot read "row-#.bi |
| 2 | 7178995, 7756118 | custody at # s, row #: archive-# confirmed #, which a power loss at that moment destroys |
| 2 | 7052374, 7191659 | custody at # s, row #: sat-# treats # as acknowledged by gs-#, which never stored it |
| 2 | 1007054664, 1007161959 | no_silent_drop at # s, row #: archive-# acknowledged its new priority at # s, which had no effect |
| 2 | 7148885, 7150733 | no_silent_drop at # s: archive-# lists the false problem streams_await_report (the streams of sat-#  |
| 1 | 7271781 | liveness at # s: archive-# still lists pull row-#.bin as queued (waiting for uplink capacity) |
| 1 | 7601997 | liveness at # s: archive-# lists the absent # as visible |
| 1 | 1007118672 | stream_order at # s, row #: # has sequence=#, but only # files of its stream are visible or abandone |
| 1 | 7445080 | integrity at # s, row #: # is a second publication of # |
| 1 | 7180598 | no_silent_drop at # s: archive-# lists the false problem data_corrupted (# bytes were corrupt and we |
| 1 | 7760193 | no_silent_drop at # s, row #: archive-# gives the false reason store_unavailable (cannot access # Ho |
| 1 | 7301682 | the process ended with the signal "Aborted" |
| 1 | 7306026 | liveness at # s: archive-# still lists push row-#.bin as queued (waiting for a contact with sat-#) |
| 1 | 7037736 | custody at # s, row #: sat-# reports it failed (it was published, but the archive has lost it) altho |
| 1 | 7045205 | bounded_resend at # s, row #: sat-# resent # as a repair, although gs-# had neither lost it nor been |
| 1 | 7391406 | liveness at # s: sat-# still lists push row-#.bin as queued (waiting for its predecessor #) |
| 1 | 7155946 | liveness at # s: archive-# still lists push row-#.bin as queued (waiting for a report from sat-#) |
| 1 | 7157073 | liveness at # s, row #: stays failed (the archive has lost the data of "row-#.bin" (the store has no |
| 1 | 7523129 | liveness at # s: sat-# still lists push row-#.bin as queued (waiting for a contact) |
| 1 | 7329798 | liveness at # s: archive-# still lists pull row-#.bin as queued (waiting for sat-# to confirm the or |
| 1 | 7337214 | liveness at # s: sat-# still lists push row-#.bin as queued (waiting for gs-#, which may hold earlie |
| 1 | 7133306 | liveness at # s, row #: stays failed (sat-# has lost # bytes of the file, and no ground node has a c |

## Sweeps during the work on 0.4.0

These ran on development builds, between the fixes. All but the first two used the [narrower exemptions](bugs/checker-excuses-too-much.md).

| Seeds | Runs | Failures |
|---|---|---|
| From 61,000,000 | 4,000 | 2: a stale `store_request_failed`, and the chunks of a push that no node knows |
| From 61,004,000, on an unfinished build | 3,000 | 4 signals without a durable copy. They were not traced. The three that were rerun pass on a later build, and the kind did not recur. |
| From 61,010,000 | 4,000 | 5: three errors of the simulator, [a spilled chunk](bugs/spilled-chunks-await-hourly-cleanup.md), and a bypass without a fault of the station, before the bypass was [restricted](bugs/thin-backhaul-resends.md) |
| From 1,061,000,000, with checkpoints | 2,500 | 0 |
| From 61,020,000 | 5,000 | 3: an exemption that was too narrow, a spilled chunk, and [a collected shard](bugs/shard-collected-after-loss-of-ticket.md), which is open |
| From 61,030,000 | 5,000 | 0 |

No failure in 5,000 seeds bounds the rate only at 6 in 10,000, with 95% confidence. That does not show a lower rate than the 1.8 of b2af296.
The pairs of fault kinds were not repeated.
