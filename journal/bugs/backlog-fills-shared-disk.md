# A backlog deadlocked a gateway that shares its disk with the store

Found by the `operator` tester, a model.

**How it showed.** After an outage of the gateway, 16 checkpoints of 20 MB filled a disk of 200 MiB. The stream's first file could not be staged, and
`prune` had nothing to delete. The same pushes passed one at a time. Release 0.3.0 stalls too.

**Cause.** Payloads could take the whole disk, including the space that staging needs. A successor could also reserve its staging space before its
predecessor, and kept it.

**Fix.** A staging task leaves the space of its stream's earlier tasks. On a shared disk, `BacklogLimiter` always admits the first file of a stream. It rejects
fragments of a later one:

| The first file | Unless the free space covers |
|---|---|
| Is complete | The staging of every push that has data; or that of this stream, within an equal share |
| Needs input: ranges, a predecessor, its base, or a new push after a failure | The rest of that file, and the staging of the later one |

The second limit is lower because that input may have to pass a station that rejected ranges have filled. If every missing range would be rejected, the
gateway grants no credit. Otherwise stations retry. Repeated rejections extend their pause, so that the retries leave time to other streams.

**Cost.** Only on a shared disk whose free space is less than the staging of its pending files: the backlog stays at the stations, and retries use the
backhaul while another stream has data to come.

**What remains.** The disk must hold the next file of every stream. While a stream's first file is at a silent station, its backlog leaves the space for two
files only, which does not cover a store that has yet to grow by more.

**Test.** `test_backlog_leaves_the_space_for_its_publication_on_a_shared_disk`, `StagingSpaceTest.SuccessorLeavesTheSpaceThatItsPredecessorNeeds` and
`SendQueueTest`. `test_file_that_exceeds_a_shared_disk_blocks_only_its_stream` guards the other streams.
