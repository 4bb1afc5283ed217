# A drain, its cancellation or a smaller station stalled

Found by the `recovery` tester (`drain_waits_for_unfinished_push`, `old_station_disk_undoes_drain_cancel`), the `fleet` tester
(`empty_push_stalls_after_drain_cancel`) and the `durability` tester (`shrunk_station_stalls_file`), models, at the start of the round.

| How it showed | Cause | Fix |
|---|---|---|
| `drain --wait` lasted until every push that had used the station was final. | It waited for the station's storage to become evictable, which pinned ranges never do. | It counts the ranges that no gateway holds, and the pinned ones that no other station has pinned. |
| An empty file stalled after `drain --cancel`. | The drained station had dropped its manifest, and only outstanding ranges caused an audit. | An orbital node also audits a station that it has sent only a manifest. |
| A station on an old disk was drained again, and pushes waited "for storage". | The disk's flag overrode the log. | The log counts cancellations, and a disk that lacks one ends its drain. The reason names the drain. |
| A file stalled after `storage_bytes` was lowered below the station's pins. | Pins last until the file is final, which needs storage. | The station takes transit storage on top of the pins. Unpinning was rejected, because the orbital node may have evicted those ranges. |

**Cost.** Such a station exceeds its pins by an eighth of `storage_bytes`. Each cancellation is a record of the command log.

**Tests.** `SimulatedCommandTest.DrainEndsWhileAPushThatUsedTheStationIsUnfinished` and `EmptyFileContinuesAfterADrainIsCancelled`;
`tests/system/test_service_states.py`.
