# Pushes of 1 kB

## Problem

A stream's files need one synced rename each, and 0.4.0 reached 0.28 to 0.31 of that rate. The guess was that `StreamPublisher` rescanned its candidates.

**That guess was mostly wrong.** The scan was 4% of the gateway's 2.4 CPU ms for each push. Each file took four jobs (begin, write, finish, discard), whose
thread wake-ups cost as much as the scan. It took five syncs, a read, and four inodes, of which two were freed again. ext4 without a journal then spent 25% of the CPU time skipping recently deleted inodes, and
each freed directory block was a synchronous discard. The satellite called its engine twice for each item of a batch.

## Changes

| Change | Gateway's CPU s for 2,000 pushes: ext4; tmpfs |
|---|---|
| Before | 3.8 to 6.8; 1.9 to 2.0 |
| `StagingBatcher`: one job writes up to 64 files, syncs once, and reads them back. An exposure's source directories are synced once for the batch. | 2.3 to 3.7; 1.3 to 1.4 |
| The files of a batch share a staging directory and its marker | 2.3; 1.2 |

Those are from a busy machine. Fewer completions also made the scans rare, so the scan itself stays. A file that fails in a batch starts again with separate jobs, which name the cause,
so the fast path has no error handling of its own. On the satellite, each commit now shares an engine call with the next item's start; that was not measured by itself.

| Idle machine, three alternating runs | Pushes/s | Over synced renames |
|---|---|---|
| Before | 810 to 930 | 0.28 to 0.31 |
| After | 980 to 1,561 | 0.41 to 0.46 |

## What it costs

Syncing the renames' source directory once for a batch matters only where a power loss can split a rename, as on ext4 without a journal. If `fsck` then keeps the staged name
of a file and drops the visible one, later files of that batch are visible before the restarted gateway exposes it again. Before, only the last file could be in that state.

## Groups on the satellite

The satellite accepted only 1,700 to 2,300 pushes a second, even on tmpfs. The request's thread and the engine's alternated for each item, and each commit, send and custody signal covered only a few of them.

| Option | Verdict |
|---|---|
| Encode on the engine's thread | It may read a base's index, which blocks. |
| Begin 64 items in one call | An item may wait for storage that an uncommitted one holds, and its refusal would be recorded before an earlier item has failed. |
| **Begin further items only if they have storage at once** (`try_begin_push`) | It records nothing. An item that is large, or has a deadline, `keep_latest` or a known key, ends the group and takes the old path. |

One binary on an idle Zen 3, 2,000 pushes, with all three nodes on one disk; three runs. The renames alone took 0.35 to 0.74 s.

| | Accepted, s | Visible, s | Write requests | Of those, flushes |
|---|---|---|---|---|
| 0.4.0 | 1.17; 1.08; 1.55 | 2.14; 2.07; 2.52 | 37,900 to 41,700 | 8,200 to 8,700 |
| Groups of 1 | 0.86; 0.81; 1.23 | 1.13; 1.22; 1.83 | 13,800 to 14,300 | 3,300 |
| **Groups of 64** | 0.46; 0.43; 0.70 | 1.10; 1.17; 1.61 | 9,500 to 9,700 | 2,400 to 2,500 |
| And log batches of 1,024 instead of 256 | | 1.09; 1.08; 1.37 | 9,600 to 10,600 | 2,300 to 2,400 |
| That, with two staging jobs of 256 files | | 1.30; 1.30; 1.92 | 8,200 to 8,700 | 2,300 to 2,400 |
| Groups of 64, and 32 malloc arenas | 0.40; 0.36; 0.55 | 1.17; 1.01; 1.46 | | |

I expected the time to visibility to follow the acceptance. **It gained only 3 to 12%**, because the gateway was just behind the satellite. Longer log batches gain up to 15%, but one would last longer than the
0.5 s after which another gateway takes it over. More arenas raise every gateway's memory, for a gain within the noise.

## What stands in the way of 0.85

The target allows 0.45 s where the renames take 0.38. The one thread that exposes the stream takes 1.1 s:

- **0.23 to 0.29 s between batches.** The commit record, the engine's handling of 256 outcomes, and the next intent are serial.
- **About 0.4 ms for each exposure, against 0.19.** Its checks are six system calls. The device has one queue, in which the renames' 6,000 requests wait behind 2,000 read-backs and 3,500 other writes and flushes.
- Each of the three engines spends 0.15 to 0.2 ms on a push, with no function above a quarter of it, so on tmpfs the run still takes 0.8 s.

One sync for a batch of renames would remove most of the second item. But a power loss could then leave a file visible without its predecessor.
