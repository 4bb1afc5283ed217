# The outbox

## Problem

A job must hand over a checkpoint without waiting for a push, without a running node, and before its own rotation deletes it. [`watch`](watch.md) guessed the end of a
save from file times. A direct `push` from a hook is right, but stops training for the whole upload and while the node is down.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When does the job continue? | After the links (`captured`). The checksum and the syncs follow (`committed`). | One phase: 1.1 to 5.7 s for 4 GB, against a budget of a tenth of a push. |
| Evidence | CRC-64 of the bytes that the node will get, checked before the last of them is sent | Sizes and times: rotation changes the ctime of a linked file, and `cp -p` restores the mtime. SHA-256, on paper: it is slower than the disk, and the threat is an accident. |
| A write between the phases, before any checksum exists | inotify on each inode, and a lease probe for mappings | Holding leases: one descriptor for each file, and the job's `open()` would block. |
| A file whose writes cannot be seen: open for writing, on a network file system, or beyond inotify's limit | Copy it | Linking it: the entry would block at the next line of a log. |
| The next index | One more than the highest directory. The last removed one stays as `INDEX.removed`. | A counter file needs a sync in the first phase, behind the job's dirty pages. |
| The idempotency key | Random for each entry | An outbox id with the index repeats after a copy or rollback of the outbox. |
| Several processes | One byte of an OFD lock file for each entry. A drainer takes only the lowest. | `flock` cannot be probed without taking it, so `list` would make `discard` fail. A drainer lock is unnecessary. |
| A commit that was killed | The drainer reports and removes it | Blocking: every preemption would need an operator. Finishing it: after a power loss its data may be unsynced, and a write may have gone unseen. |
| The drainer's `--keep-latest` | It supersedes entries only while pushes fail | Always: the node would not list the superseded pushes, as it did in 0.4.0. |
| The default limit | The free space, so that the outbox takes at most half of what the job leaves | A constant fits no two jobs. |

The record is a tagged struct, so fields for groups can be appended.

## Measurements

Four random files, 4.03 GB in all, just written; ext4; 4 cores of a machine with a load average near 100; the node out of contact. Seconds:

| Run | `captured` | `committed` | `obt push` | Draining |
|---|---|---|---|---|
| 1 | 0.030 | 5.72 | 7.90 | 5.97 |
| 2 | 0.020 | 1.17 | 4.44 | 4.83 |
| 3 | 0.018 | 1.09 | 4.83 | 4.73 |

10,000 files of 1 kB were captured in 0.35 s and committed in 1.96 s. A copy was not timed; it holds the job until it has read the source.

## Failures

- The first sync of a linked file opened it for writing, which inotify would have reported as a writer, and which fails for a read-only file. It now opens it for reading.
- The test of every crash point found that a power loss can keep `sources` and lose `entries/`. The guard against draining a job's directory then refused the outbox for ever.
- It also hit a double free. It ended when a call that may throw was moved out of a nested aggregate initializer, so g++ 12 is the likely cause.
- A commit whose reader had died exited with 1 after it had committed, because of standard output's error flag.
- The class was first named `Outbox`, like the one for messages. Two classes of one name link without a warning.
