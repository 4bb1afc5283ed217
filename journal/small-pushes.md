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

## What stands in the way of 0.85

- The satellite accepts 1,700 to 2,300 pushes a second even on tmpfs, which is 0.5 to 0.7 of the renames. Its engine thread spends 0.26 ms on each: the signature 8%, the ledger and catalog 17%, and
  thread wake-ups over 30%. Accepting many items in one engine call would remove most wake-ups, but a begun item may wait for storage that an uncommitted one holds.
- The device has one queue. A rename and its sync are three requests; each file adds a read-back and about two writes, which the renames wait behind.
