# A backlog deadlocked a gateway that shares its disk with the store

Found by the `operator` tester, a model.

**How it showed.** After an outage of the gateway, 16 checkpoints of 20 MB filled a disk of 200 MiB. The stream's first file could not be staged, and
`prune` had nothing to delete. The same pushes passed one at a time. Release 0.3.0 stalls too.

**Cause.** Payloads could take the whole disk, including the space that staging needs. A successor could also reserve its staging space before its
predecessor, and kept it.

**Fix.** A staging task leaves the space of its stream's earlier tasks. On a shared disk, `BacklogLimiter` always admits the first file of a stream. It rejects
fragments of a later one:

| The first file | Its stream needs |
|---|---|
| Is complete | The staging of each of its pushes that has data |
| Needs input: ranges, a predecessor, its base, or a new push after a failure | The rest of that file, and the staging of the later one |

The free space must cover that need and the staging of the other streams, or the need must be within an equal share. The second need is lower because that
input may have to pass a station that rejected ranges have filled. If every missing range would be rejected, the gateway grants no credit. Otherwise stations retry.

The first version rejected without a time limit. The `space` tester, a model, showed that a blocked stream's backlog then filled a station, and that its
retries starved the other streams. So a stream whose first file has not advanced for 10 s is no longer limited.

Traces of the remaining stalls showed four more causes:

| Cause | Fix |
|---|---|
| Waiting for `prune` counted as a stall. After 10 s the backlog took the space that `prune` freed, before the next staging attempt. | The limit stays while a complete first file lacks space and the backlog exceeds the free space. Enough freed space restarts the timeout. |
| A gateway with a full disk stopped removing obsolete bases, which would have freed it. | It removes them from a full shared disk, unless its store has an obstacle or its catalog is behind. |
| The disk filled before the first file's payload was complete. No staging failed, so the gateway listed only `disk_unwritable`. This failed the first test below now and then. | It lists `publication_blocked`, and names the transfer. |
| The second need ignored the other streams, so six streams admitted payloads into the same free space. | It includes their staging. |

Six streams of 20 MB checkpoints on 400 MiB completed in 20 of 20 runs, and in 12 of 16 without the last of these fixes.

A full gateway does not drop the ranges of later files instead: other nodes may already have evicted theirs because of its claim.

With those fixes, the first test below still stalled under `prune` in 1 of 11 runs on a loaded machine, and its workload in 1 of 60 more. File 11 had lost its
reserved space after it had written its base, while the objects and bases of its successors 12 and 13 held 77 MiB.

| What a successor kept | Fix |
|---|---|
| Its staged object | A gateway discards it when an earlier file's staging fails for lack of space, unless the successor's own payload is gone. |
| Its retained base | Another gateway may rely on a base as soon as it exists, so it is never discarded. On a shared disk a checkpoint is staged only once its predecessors are. |

**Cost.** On a shared disk the checkpoints of one stream are staged one at a time, as those of 256 MiB or more always were. A discarded object is staged again.
The other fixes cost only on a shared disk whose free space is less than the staging of its pending files: the backlog stays at the stations, and its retries can
delay other streams until the first file is published, or has stalled for 10 s. If that file lacks space and the backlog exceeds the free space, this lasts
until space is freed, or [a station is half full](limited-backlog-fills-station.md).

The `staging` tester, a model, measured the serial staging on ext4, in interleaved runs at a load average of 45 to 70. The times are seconds from the gateway's start
to the last file. At the end, 26 to 141 bases were on disk before the change, and 2 to 5 after it.

| Backlog of checkpoints | Before (4751058) | After (76d84e2) | Ratio of medians |
|---|---|---|---|
| 200 of 1.2 MB | 4.9, 2.7, 2.9 | 5.1, 8.4, 10.0 | 2.9 |
| 40 of 8 MB | 1.8, 2.0, 2.4 | 6.3, 4.1, 4.2 | 2.1 |

**What remains.** The disk must hold the kept files, their bases, the next payload of every stream and one staging: the six streams above stall on 320 MiB.
If the first file waits for a silent station for 10 s, the backlog can still fill the disk, because a station cannot refuse one stream's data. So can a backlog
that fitted after 10 s. If `prune` then frees less than the first file needs, the remedies are a larger disk or abandoning pushes.

**Test.** In `test_full_disks.py`: `test_backlog_leaves_the_space_for_its_publication_on_a_shared_disk`, `test_backlog_leaves_the_space_that_a_late_prune_frees`,
`test_backlog_of_a_stalled_stream_leaves_the_space_for_its_first_file`, `test_gateway_removes_an_obsolete_base_from_a_full_shared_disk` and
`test_gateway_reports_a_shared_disk_that_is_too_full_for_a_payload`. Also `StagingSpaceTest.SuccessorLeavesTheSpaceThatItsPredecessorNeeds` and `InterruptedStagingTest`.
`test_file_that_exceeds_a_shared_disk_blocks_only_its_stream` guards the other streams. No test forces the order of events that the six streams need.
`test_backlog_that_fits_leaves_the_space_for_its_first_file` shows the backlog that fitted, and is expected to fail. With the last two fixes, the first test passed 90 runs in a row on a loaded machine.

**Closed after 0.4.0** by [space reservations](../space-reservations.md), which replace `BacklogLimiter`, its timeout and the serial staging. The test that was expected to fail passes.
