# Causes of failing histories in which the store keeps its records

These are from the sweep in [open-seeds.md](open-seeds.md). Seed 2411532 also has a restore, which is not its cause.

## Fixed

| Count | Cause | Fix | History in `tests/lab/histories/` |
|---|---|---|---|
| 1 | Data loss (2411532). The sync of a hard-linked payload's repair failed. The retry read equal bytes from the cache and skipped the write, so the published file was corrupt on disk. | The segment records are invalid until the data is synced. Only equal records and equal bytes skip a write. | `failed_sync_of_repaired_hard_link` |
| 5 | Overtake. For an empty orbital disk, a restarted gateway ignored the passes of a silent station before its restart. | Passes count from the gateway's first start with its disk. Counting all passes would block a new fleet whose plan has old passes. A new node now waits for a station that is down if its plan has a pass there between that start and its first boot. | `silent_station_before_gateway_restart` |
| 8 | False `gateway_slow`. The station's credit limited the pulls, or they ended during the traffic sample. | Neither counts as congestion. | `pull_flow_limited_by_credit`, `pull_flow_idle_during_comparison` |
| 6 | Stale `store_request_failed`. A recompression's backoff reached 10 minutes at any size. | Its limit is 10 s, plus 1 s for each MiB and each failed job, up to 10 minutes. | `recompression_after_store_errors` |
| 8 | Simulator: a rollback restored a deleted inbox file, which the simulated user never deleted again. A pull waited for its storage. | The user deletes restored files too. | `rollback_restores_deleted_inbox_file` |
| 6 | Checker: a submission overlapped one disk loss and was lost in a second, whose disk returned. The limit `silence` was matched against the first loss only. | Any loss before the later submission counts. | `disk_returns_after_second_loss` |

## Not fixed

These causes come from reading logs and code. No patch has confirmed them.

| Count | Seeds | Cause |
|---|---|---|
| 2 | 1002105213, 2444409 | One copy remains. `PushForwarder::select_evictable_ranges` assumes that the source holds every unpinned range. The source had evicted it on another station's pin, and that station then lost its copy. A station should pin what a peer stops claiming as replicated. |
| 10 | 2474720, 1000001232 | A node counts pull ranges that a station never stored. A `Holding` has segment indices but no descriptor, and the two nodes have different encodings of the shard. The signal needs a field that identifies the encoding. |
| 1 | 1002050113 | Overtake as above, but the gateway was wiped, and so lost its first start time. |
| 2 | 2710972, 2117503 | A pull overtakes another after wipes of the node and a gateway, and lost shards. Not traced. |
| 5 | 2352478, 2056770 | False `gateway_slow`. In 2000936 the push flow was idle during the sample; only the station knows its backlog. |
| 1 | 2000033, `partition,store_crash` | Checker: `audit_release` also audits a gateway that drops an entry without manifest or data. |
| 1 | 1002175942 | After rollbacks, abandoning a pull's predecessors abandoned a pull that was submitted later. |
| 12 | | Not read: four resends, three stalls, three false reasons, a stale problem and a lost priority change. |
