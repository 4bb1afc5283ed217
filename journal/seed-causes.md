# Causes of failing histories in which the store keeps its records

These are from the sweep in [open-seeds.md](open-seeds.md). Seed 2411532 also has a restore, which is not its cause.

## Fixed

| Count | Cause | Fix | History in `tests/programs/lab/histories/` |
|---|---|---|---|
| 1 | Data loss (2411532). The sync of a hard-linked payload's repair failed. The retry read equal bytes from the cache and skipped the write, so the published file was corrupt on disk. | The segment records are invalid until the data is synced. Only equal records and equal bytes skip a write. | `failed_sync_of_repaired_hard_link` |
| 5 | Overtake. For an empty orbital disk, a restarted gateway ignored the passes of a silent station before its restart. | Passes count from the gateway's first start with its disk. Counting all passes would block a new fleet whose plan has old passes. A new node now waits for a station that is down if its plan has a pass there between that start and its first boot. | `silent_station_before_gateway_restart` |
| 8 | False `gateway_slow`. The station's credit limited the pulls, or they ended during the traffic sample. | Neither counts as congestion. | `pull_flow_limited_by_credit`, `pull_flow_idle_during_comparison` |
| 6 | Stale `store_request_failed`. A recompression's backoff reached 10 minutes at any size. | Its limit is 10 s, plus 1 s for each MiB and each failed job, up to 10 minutes. | `recompression_after_store_errors` |
| 8 | Simulator: a rollback restored a deleted inbox file, which the simulated user never deleted again. A pull waited for its storage. | The user deletes restored files too. | `rollback_restores_deleted_inbox_file` |
| 6 | Checker: a submission overlapped one disk loss and was lost in a second, whose disk returned. The limit `silence` was matched against the first loss only. | Any loss before the later submission counts. | `disk_returns_after_second_loss` |
| 2 | One copy remained (1002105213, 2444409). A station assumed that the source holds every unpinned range. The source had evicted it on another station's pin, and that station then lost its copy. | The station keeps and replicates such ranges until another station pins them, or the station that lost them falls silent. Pinning them instead could fill its transit storage until the transfer is final, which is a deadlock. | `pinned_ranges_lost_in_peer_wipe`, `pinned_ranges_discarded_by_full_peer` |
| 1 | Overtake (1002050113). A wiped gateway lost its first start time, and ignored a silent station's earlier pass. | A survey while `disk_replaced` is listed sets the first start to the earliest time, so all passes count from then on. A gateway without a survey in those 24 hours still misses such a pass. | `silent_station_before_gateway_wipe` |

## Not fixed

These causes come from reading logs and code. No patch has confirmed them.

| Count | Seeds | Cause |
|---|---|---|
| 10 | 2474720, 1000001232 | A node counts pull ranges that a station never stored. A `Holding` has segment indices but no descriptor, and the two nodes have different encodings of the shard. The signal needs a field that identifies the encoding. |
| 5 | 2352478, 2056770 | False `gateway_slow`. In 2000936 the push flow was idle during the sample; only the station knows its backlog. |
| 1 | 2000033, `partition,store_crash` | Checker: `audit_release` also audits a gateway that drops an entry without manifest or data. |
| 2 | 2710972, 2117503 | A pull overtakes another. A wiped node adopts an old pull that is `failed` for a lost shard and has no ticket, and the new disk's pull gets the earlier ticket. Requests do not identify their disk, and `TicketBook::list_next_requests` orders two successors of one request only by whether the node knows them, and then by id. |
| 2 | 1002175942, 2354763 | Abandoning a pull's predecessors abandons a pull that was submitted later, on another disk. Probably the same ticket order: in the first an older disk returns, and in the second a clock step gives the later pull the lower id. |
| 1 | 2263734 | A priority change for a ground request is acknowledged and has no effect, after a rollback and a wipe of the node. |
| 3 | 2059912, 2485999, 2660137 | Stalls. A station resends a pull without end after a rollback of the node and a wipe of the gateway. A gateway keeps a push of a wiped node `queued`. A pull waits without end for a ground request that precedes it. Not traced. |
| 4 | 2073712, 2076777, 2370216, 2639284 | Unnecessary resends. Three revoke the claim of a custodian that has the range, and one follows a restart of the node. |
| 3 | 1002121999, 2501998, 2731600 | Status. `publication_blocked` outlasts a full disk by 119 s. A station is briefly reported as silent. `archive_unreachable` is stale. |

## Causes after a loss of records

Of 229 minimized failures of a sweep before 0.3.0, 145 needed a store that had lost records. These causes were fixed then.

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

## False reports of custody without a durable copy

In seeds 2236229 and 2000404 the checker was wrong. A station had copied a pull's payload from another pull, so the trace had
`kStored` without `kSent`. A power loss then undid its eviction, or a rollback its release. The audit of the synced bytes passed,
but `CopyTracker` let a restart recover only sent ranges. It now counts a pull's stored ranges too
(`rollback_restores_deduplicated_pull`).
