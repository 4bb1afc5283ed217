# Sweeps of simulator seeds

The target for 0.5.0 is 100,000 fresh seeds in which each kind of failure is traced. On its code 100,000 ran, of which 13 failed. One is only partly traced, and 2200008628
was [traced and fixed later](bugs/lost-file-blocks-first-copy.md).
Nearly every failure was a new kind, so expect another sweep to find kinds that are not listed here.

## Open now

None of these loses a file beyond the four limits. Each failed 1 to 3 seeds of a sweep. Each has a minimized history in [open-histories/](open-histories/), but no test,
because any change of timing can hide it. Replay one with `--seeds 1..100`.

| First violation | History, and its seed | Cause |
|---|---|---|
| `reports it visible ..., but archive-N reports it refused` | `delivered_pull_is_refused_after_restore`, 119006192 | **Product.** A pull is delivered and released. The store then loses its ticket and outcome, and every gateway is rolled back or wiped. The ground refuses it as `out_of_order`. The node has released the pull, so it never corrects that. |
| The same | `delivered_pull_is_refused_after_three_restores`, 200006550 | **Product.** The same kind. One gateway is rolled back and one is wiped. The third knows the outcome, but is paused while the others refuse the pull. |
| The same | `former_owner_keeps_refusal`, 117000000 with `--faults store_unmount,damaged_record` | **Product.** A gateway refuses a pull whose ticket is lost, and unloads its node. The owner later logs that it was delivered. The first gateway's catalog keeps the refusal; `FleetReader::merge_lookups` prefers the owner's answer. |
| `lists the false problem gateway_slow (... its congested link ...)` | `shared_backhaul_causes_handover`, 124007339 | **Product.** Without any fault, two gateways send pulls over one station's backhaul with the compact protocol. One gets a fifth of the other's rate, and hands its nodes over for 60 s. Why their shares differ was not traced. |
| `still lists push ... as active`, and `exists with other content` | `second_restore_blocks_stream`, 200058229 | **Product, partly traced.** The store is restored, and its gateway and the satellite are wiped, so a new push gets sequence 1 again. A second restore returns a snapshot that the first had discarded, with the older file at that number. The newer file is lost with the store, and `CheckpointRestorer` cannot write it back. The next push waits for it forever, also after `obt abandon` of that predecessor. The code that keeps it waiting was not found. |
| `its stream has N bytes in the inbox, which exceeds prefetch_bytes` | `restart_exceeds_prefetch_limit`, 200010829 | **Product.** A pull receives data while its predecessor has no size, here because that shard is not yet put. The satellite restarts, which restores the reservation but not `is_within_prefetch`. When the predecessor gets its size, `PullReserver::set_full_streams` takes the pull for one that it has already displaced, and does not cancel the reservation. Both files appear. |
| `still lists pull ... as queued (waiting for a contact)` | `restart_hides_prefetch_wait`, 200016345 | **Product.** The same cause, with a partial payload. The pull rightly waits at the limit, but its reservation hides that reason, so the simulated user deletes nothing. With `deletes_pulled_files=true` it appears. |
| `gives the false reason out_of_order` | `pull_is_refused_after_short_first_contact`, 200020810; also 200061816, not minimized, whose pull is accepted during that contact | **Product.** A new orbital disk completes a pull in a short first contact, but does not learn of the lost disk's pending pull on another stream. It accepts a pull on that stream and restarts, so `Inbox::confirm_position` refuses it. `silence` covers only a pull that precedes the first contact. |
| `gives the false reason store_unavailable` | `store_error_remains_behind_failed_push`, 200015552 | **Product.** A push fails to stage in an outage of the store. Its predecessor then loses a range whose two ground copies are damaged (`destroyed_copies`), so staging stops there. Only a staging result calls `block_staging`, which clears later errors, so the push shows the old error until the predecessor is abandoned. |
| `lists the false problem stream_awaits_manifests` | `abandonment_without_manifest`, 200012667 | **Checker.** A push is abandoned on the ground before its manifest and its predecessor's have arrived. The gateway cannot name that predecessor, so the stream does await manifests, until the next pass. The checker allows this problem only after a disk loss. |
| `has sha256=..., but its source has ...` | `unanswered_request_with_clock_ahead`, 200007637 | **Checker.** Both files are right. A gateway whose clock is 59 s ahead logs a data set's request and crashes before its reply. The shard is replaced, and the retry is a second transfer. `select_expected_digest` dates the first by its id or its first trace event, and both follow the replacement. |
| `signalled custody of ..., which it does not hold durably` | `local_copy_precedes_power_loss`, 2700000810 | **Checker.** A station copies ranges between two pulls of one payload, and loses power 4 ms before the `stored` event. It recovers them, and the audit of its disk finds them intact. `CopyTracker` allows recovered ranges only after a `sent` or `stored` event. **With `which a power loss at that moment destroys` beside it, the message is a real fault.** |
| `released its copy of a transfer that is neither visible nor abandoned` | `unmirrored_push_loses_every_copy`, 1115002804 | **Checker.** A promoted mirror lacks a push, its spilled ranges were in the primary, and its satellite loses its disk. It is `failed` as missing, within `destroyed_copies`. The checker treats it as never published. **The same message is a real loss if the release preceded the promotion**, as in 119002428 below. |
| `became visible before row N was visible or abandoned`, of a pull | `forgotten_pull_returns_with_disk`, 120001395 | **Checker.** A pull is lost with its disk, and its stream continues. The store and the gateway forget the later pull, and the first disk returns. That is `forgotten_fact`. |
| The same, of a push | `forgotten_abandonment`, 123003350 | **Checker.** A push is abandoned, and its successor appears. The records expire, the gateway is wiped and the satellite is rolled back, so both are published again, in order. That is `forgotten_fact`. |

These two have a test that is expected to fail:

- `the store has no shard payload`: [a replaced shard is collected after a rollback of both the store and its gateway](bugs/shard-collected-during-unnoticed-restore.md).
- `has not rebuilt a second copy`: [a station with less than 256 KiB can refuse one](bugs/last-pinnable-segment-is-unused.md).

## Sweeps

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
| 3e707c28 to 7974773b | From 111,000,000 to 124,009,999, in ten ranges | 67,000 | 12 |
| The same | With checkpoints | 10,000 | 2 |
| The same | With crosslinks | 4,500 | 5 |
| The same | With shared pulls | 4,500 | 0 |
| The same | `--faults` with mirrors, stalls, restores and disk losses | 13,100 | 5 |
| b76ae476 | `--fault-pairs`, 3 seeds from 117,000,000 | 3,243 | 1 |
| 7974773b | From 126,000,000 | 10,000 | 0 |
| Near 45b1f1cb | From 1,127,000,000, with checkpoints | 3,000 | 0 |
| 45b1f1cb | From 128,000,000 | 5,000 | 0 |
| 8111d77e, the code of 0.5.0 | From 200,000,000 | 70,000 | 9 |
| 8111d77e | From 1,200,000,000, with checkpoints | 15,000 | 0 |
| 8111d77e | From 2,200,000,000, with crosslinks | 9,000 | 1 |
| 8111d77e | From 2,700,000,000, with shared pulls | 6,000 | 3 |

## Causes, since 3e707c28

Each has a history in `tests/programs/lab/histories/`, or the test that its row names.

| Seed | First violation | Cause and fix |
|---|---|---|
| 119002428 | A promoted mirror lacks a **released** push | [Two first copies ran at once](bugs/concurrent-first-copies-skip-a-file.md). |
| 122000892, with `--faults` | A pull waits forever, without any fault | It had a deadline, so it waited for its predecessor's size. That was refused before it had one, and nothing advanced the stream. |
| 125000787, with `--faults` | A pull waits forever | Its node had used a ticket that a promoted mirror lacked. A reply's revision derives from the ticket, so the reply with the content looked older. The node now reports such a pull as stalled, and gets an offer. |
| 93000753, 1115001328 | A pull is `failed` with `data_lost` | The base of its delta was gone, but its shard was intact. A gateway now looks for another payload first, and with one the pull only waits. Not collecting that base would need every station's report after each restart, so one silent station would stop all collection. |
| 121002719 | A push is `failed` for about 0.1 s | A signal that precedes the segment size has no ranges. The gateway asked again after a manifest, but not after a fragment. |
| 112000524 | A gateway discards undamaged ranges | Its cleanup removed its own spilled chunks of a visible push while it awaited the mirror, and it still signalled them. `SpillHistoryTest.ChunksStayWhileTheirGatewayAwaitsTheMirror` |
| 112003970 | A station resends acknowledged ranges | After a pause it ignored old demands, but sent what it had read ahead for them. |
| 112007609 | A false `shard_collection_blocked` | A former owner with a slow disk kept a node loaded, and waited for reports that only its followers get. |
| 116005511 | A false `waiting_for_predecessor` | When a stream's head changed, only the new head's status was updated, and not that of another chain's first push. |
| 2112000728, 2112001176 | A false `crosslink_down` | The checker read the plan by true time, and the satellite by its wrong clock. |
| 115000210, with `--faults` | A restore never appears | The checker did not know for restores that a pull whose ticket is lost may be refused. |
| 2120000287, 2120001442, 121007932 | A wrong SHA-256 | Both files were right. A ground request got no reply, its shard was replaced, and its retry was a second transfer. The checker compared the first file with the retry's version. |
| 117002509 | An exception | The new check of groups called `latest` before the gateway had noticed an expiry. |

115001257 and 2112000329 had the symptoms of two kinds that were being fixed, a restore after a promotion and the introduction of a station, and pass since.
115001886 reported an unmirrored push as `failed` before a03d7737, and was not minimized.

## Since 67defd8a

Fixed: [a release that outlasted its receipt](bugs/release-outlasts-its-receipt.md), [a lost ticket overtaken in an unnoticed restore](bugs/lost-ticket-is-overtaken-in-unnoticed-restore.md), and
[a false `waiting_for_station_storage`](bugs/withheld-credit-is-called-full-storage.md), 7 of 5,800 seeds. Two failures were errors of the checker, which knew two documented
outcomes for other transfers, but not for a restore: the abandonment of its push after a promotion (91000181), and a refusal after a rollback and a restart (91000726).

### Exemptions that were narrowed

No seed failed because of these changes.

| Excused before | Now |
|---|---|
| `file_missing` for any file, after any promotion | Never. |
| A lost ground request, restore or command of a pull, if a promotion took any record of that pull log | Only if the promotion preceded the reply. |
| `data_corrupted` on any node, after a holder lied | Only on another orbital node. |
| A gateway that no longer lists what it accepted, if any ground node does | Only if a gateway does. |
| Any problem or leak that a failing store explains, from a mirror's fault until the operator's last step | A mirror's outage or attachment is a fault of its own, which explains only `mirror_unavailable`. The store counts as failing only from its loss or fencing until its replacement, and 6 s more. |
| `out_of_order` after any disk loss and a later restart | Not if the new disk had already completed a new pull. |

Still wide: any fault, also a mirror's, excuses a problem without a rule until the fleet has converged. A first contact without a completed pull does not end the last row's exemption.
A neighbor's ranges change only metrics.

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
