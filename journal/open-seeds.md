# Sweeps of simulator seeds

The target for 0.4.0 is no failure in 300,000 fresh seeds, a fifth of them with checkpoints, and none in 100 seeds for each pair of fault kinds.
**It has not been shown.** Besides [the kinds found since 67defd8a](#since-67defd8a), these are open, each with a test that is expected to fail:

- [A replaced shard is collected during an unnoticed restore](bugs/shard-collected-during-unnoticed-restore.md): 1 of the 58,843 seeds of fc468c4, and 1 of 103,000 of 4751058.
- [A pull on a disk that returns follows a later pull](bugs/pull-of-returned-disk-is-overtaken.md). The checker excuses it, so the table does not count it.
- [A deleted file returns after the loss of its record and of the gateway's disk](bugs/deletion-lost-with-record-and-gateway.md), within the limit `forgotten_fact`.
- [The bases of forgotten pushes remain](bugs/bases-of-forgotten-pushes-remain.md), within the same limit.
- [A station with less than 256 KiB can refuse a second copy](bugs/last-pinnable-segment-is-unused.md).

| Code | Seeds | Runs | Failures |
|---|---|---|---|
| Before 0.3.0 | From 2,000,000 and 1,002,000,000 | 1,000,000 | 235 |
| The same | `--fault-pairs` | 773,760 | 46 |
| b2af296, near 0.3.0 | From 7,000,000 and 1,007,000,000 | 971,875 | 173 |
| abb133d | From 62,000,000 | 148,000 | 65 |
| cdbd606 | From 1,063,000,000, with checkpoints | 10,000 | 5 |
| cdbd606 | `--fault-pairs`, 20 seeds from 63,000,000 | 15,600 | 5, all bypasses |
| A development build | From 64,000,000 | 2,500 | 3 |
| cbbd666 | From 65,000,000 | 1,000 | 0 |
| cbbd666 with the remaining fixes below | From 66,000,000 | 17,700 | 2 |
| fc468c4 | From 71,000,000 | 46,282 | 5 |
| fc468c4 | From 1,071,000,000, with checkpoints | 12,561 | 3 |
| f04e1d0 | From 72,000,000 and 1,072,000,000 | 28,000 | 1 |
| f04e1d0 | `--faults` with restores and disk losses, from 73,000,000 | 1,500 | 2, both errors of the checker |
| Near a1085f0 | The same, from 74,000,000, 1,073,000,000 and 1,075,000,000 | 5,700 | 0 |
| a1085f0 | `--fault-pairs`, 4 seeds from 75,000,000 | 3,120 | 0 |
| 58f803c | From 73,000,000 and 1,073,000,000 | 36,000 | 0 |
| 4751058 | From 76,000,000 and 1,076,000,000 | 21,000 | 3 |
| 4751058 | From 77,000,000 and 1,077,000,000 | 82,000 | 4 |
| 76d84e2 | From 79,000,000 and 1,079,000,000 | 38,000 | 1 |
| e49bc30c | From 78,000,000 and 1,078,000,000 | 18,500 | 1 |
| e09912d3 | From 79,000,000 and 1,079,000,000 | 5,000 | 1 |
| Near 6c9d09ca | `--faults` with deletions and lost records, from 85,001,000 and 1,085,000,000 | 1,800 | 0 |
| 6c9d09ca | From 1,086,000,000, with checkpoints | 2,000 | 0 |
| f69bf3a0 to 91d5f41b | From 7,300,000 | 9,000 | 1 |
| The same | From 1,007,300,000, with checkpoints | 1,200 | 0 |
| The same | From 2,000,100,000, with crosslinks | 2,500 | 0 |
| 91d5f41b | `--fault-pairs`, seed 7,310,000 | 780 | 0 |
| 67defd8a | From 91,000,000 | 4,000 | 7 |
| 67defd8a | 600 each from 1,091,000,000, 2,091,000,000 and 2,591,000,000 | 1,800 | 2 |
| Near 21e5a9bc | From 95,000,000, 96,000,000 and 103,000,000 | 3,000 | 1 |
| The same | From 2,593,000,000, with shared pulls | 440 | 0 |
| The same | `--faults` with promotions, lost gateways and commands, from 92,000,000, 94,000,000 and 101,000,000 | 1,500 | 0 |
| The same | `--faults` with changes of the fleet and disk losses, from 97,000,000 and 104,000,000 | 600 | 0 |
| The same | `--faults` with restores and disk losses, from 93,000,000 | 1,000 | 1 |
| 341929f1 | The same, from 98,000,000 | 400 | 1 |
| 341929f1 | From 99,000,000 | 3,600 | 2 |

Most failures since fc468c4 were of a new kind, and about half were faults of the product. Since the mirror and the fleet document, expect one failure in about
2,000 fresh seeds; before them it was one in 7,000 to 30,000.

## Since 67defd8a

Fixed: [a release that outlasted its receipt](bugs/release-outlasts-its-receipt.md), [a lost ticket overtaken in an unnoticed restore](bugs/lost-ticket-is-overtaken-in-unnoticed-restore.md), and
[a false `waiting_for_station_storage`](bugs/withheld-credit-is-called-full-storage.md), 7 of 5,800 seeds. Two failures were errors of the checker, which knew two documented
outcomes for other transfers, but not for a restore: the abandonment of its push after a promotion (91000181), and a refusal after a rollback and a restart (91000726).

These are **open**, and have no test.

| Seed | Rate | First violation | What is known |
|---|---|---|---|
| 93000753, with `--faults store_restore,orbital_disk_loss,archive_outage,kill,damaged_record,gateway_disk_loss` | 1 of 1,400 such seeds | A pull is `failed` with `data_lost` | The base of its delta was [collected during an unnoticed restore](bugs/shard-collected-during-unnoticed-restore.md). The next contact replaces the payload. ec250933 fails it too. |

### Exemptions that were narrowed

No seed failed because of these changes.

| Excused before | Now |
|---|---|
| `file_missing` for any file, after any promotion | Never. |
| A lost ground request, restore or command of a pull, if a promotion took any record of that pull log | Only if the promotion preceded the reply. |
| `data_corrupted` on any node, after a holder lied | Only on another orbital node. |
| A gateway that no longer lists what it accepted, if any ground node does | Only if a gateway does. |

Still wide: a fault of the mirror counts as an error of the store until the operator's last step, also while a detached primary works. A neighbor's ranges change only metrics.

## Causes, since fc468c4

| Seed | First violation | Cause |
|---|---|---|
| 71019406 | A push is never confirmed | [A gateway without its store released the copies of a lost file](bugs/restart-without-store-releases-lost-file.md). |
| 71014244 | The same | [An expired chain was adopted after its successor](bugs/expired-chain-is-adopted-after-its-successor.md). |
| 1071010715 | An absent file is `visible` | [Its status was only in the database](bugs/lost-file-stays-visible-in-database.md). |
| 71033628 | A pull stalls | [Its empty payload counted as complete](bugs/empty-pull-stalls-after-rollback.md). |
| 1072014918 | A station resends acknowledged ranges | [It served an old demand after a restart](bugs/restarted-station-serves-old-demand.md). |
| 76012405 | A pull appears before an earlier one | [An older request followed a ticket that was issued again](bugs/older-request-follows-reissued-ticket.md), and the next row's error. |
| 1076009409 | The same | [The checker took a forgotten pull for a pending one](bugs/checker-counts-forgotten-pull.md). |
| 77076383 | The same | [The checker missed a refusal that rollbacks removed](bugs/checker-forgets-a-refusal.md). |
| 77077189, 1079003277 | A station still lists a push; a deleted file exists | [A gateway took custody of a deleted file](bugs/gateway-awaits-deleted-file.md). |
| 1077054266, 1079009876 | A deleted file exists | **Open.** [Its record was damaged, and the gateway lost its disk](bugs/deletion-lost-with-record-and-gateway.md). |
| 78016457 | Old bases remain | **Open.** [Every record of their pushes was lost](bugs/bases-of-forgotten-pushes-remain.md). |
| 76017539 | The ground does not rebuild a second copy | [A station did not use its last 64 KiB](bugs/last-pinnable-segment-is-unused.md). **Open** below 256 KiB of storage. |
| 2000001400 | A false `streams_await_report` | [It blamed a satellite for a destroyed gateway](bugs/closed-log-blames-satellite.md). |
| 7300047 | A bypass of a station without a fault | [Its gateway spilled to a slow store](bugs/bypass-during-slow-spill.md). |
| 5559 | A spilled chunk remains | [It was the last copy of a taken file](bugs/spill-outlives-its-push.md). |
| 71025662, 77065236 | The store has no shard payload | [It was collected during an unnoticed restore](bugs/shard-collected-during-unnoticed-restore.md). |
| 71012406, 1071003366, 1071010284, and two with `--faults` | A sequence gap, a lost base, a second publication, a vanished file | [Errors of the checker](bugs/checker-fails-correct-runs.md) |

## Causes, from abb133d to fc468c4

| First violation | Cause |
|---|---|
| A bypass of a station without a fault | The most frequent kind. [It was bypassed while the archive took no data](bugs/bypass-during-archive-stall.md). |
| The store has no shard payload | [A shard was collected after the loss of its ticket](bugs/shard-collected-after-loss-of-ticket.md). **Open** [during an unnoticed restore](bugs/shard-collected-during-unnoticed-restore.md): 1 of the 148,000 seeds. |
| A deleted file exists | [The deletion was forgotten with its record](bugs/deletion-forgotten-with-its-record.md). |
| A gateway still lists an abandoned push | [It took expired records for the end of the log](bugs/reader-stops-at-expired-records.md). |
| A station resends acknowledged ranges | [It served old demands after a pause](bugs/paused-station-serves-old-demands.md). |
| A repair without a loss | [A restart forgot an implied claim](bugs/restart-forgets-implied-claim.md). |
| A false `object_missing` | [The gateway repeated an old report](bugs/gateway-repeats-object-missing.md). |
| Eight others, among them every misorder and the only wrong digest | [Errors of the checker](bugs/checker-fails-correct-runs.md) |

The failures of b2af296 were not all traced, and later code gives their seeds other timing. Four signals without a durable copy, on an unfinished build before abb133d,
were not traced either. That kind has not recurred in the sweeps above. [seed-causes.md](seed-causes.md) has older causes.
