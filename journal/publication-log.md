# Publication log

## Problem

Several gateways publish to one store with no master. Any of them may crash, pause, or return with an old disk.
A file must appear once, verified and in stream order, and one stream should publish 1,000 small files a second.

## Options

| Option | Verdict |
|---|---|
| Our own consensus, or leases | Rejected before any code. The store already has an atomic create (MinIO: one winner of 16 in 100 of 100 rounds), and a lease does not stop a paused gateway. |
| One shared staging file or upload | Rejected before any code. A paused gateway could write after verification, and S3 parts cannot be read back. |
| One record for each (node, stream, sequence) | The starting design. It costs two syncs a file, and an abandonment ahead of its predecessors has no sequence number to compete for. Not built. |
| One log a node, one record a batch | If a staged object is lost after its record, the log has promised a file that nobody holds, and it can no longer be abandoned. A reader also cannot tell "not exposed yet" from "deleted by the user". Not built. |
| **One log a node, an intent and a commit a batch** | Chosen. The commit omits what could not be exposed, so the log never waits for data. |

Paused gateways are fenced by the staged object itself: exposing and discarding it are both atomic (two renames,
or complete against abort), and a commit omits an object only after discarding it.

## Wrong guesses

- The first version discarded only the lost object. Review showed that a paused gateway could then expose the
  later objects of that stream under sequence numbers that had been given away. All are now discarded.
- A hard link makes publication free, but a write to the data directory between verification and rename would
  become visible. The size and modification time are now compared just before the rename. That catches writers,
  not a flip inside the disk after its block was read back; `obt verify` finds those.
- Recovery first required that same modification time. The crash-point test failed, because a power loss can
  change it. Recovery now hashes the staged file again.
- Every reader first finished any open batch at once, so gateways that only followed the log hashed files again
  and raced with the live author. They now wait 500 ms. The saving was not measured.
- The catalog of outcomes is bounded, so an old manifest looks new. Each commit carries the highest id so far,
  which bounds a backward search. The search runs only for an old id that does not directly continue its stream.

## Speed

`build/publication_benchmark DIRECTORY COUNT BYTES [directory]`, on ext4 without a journal. The 32-core machine and
its disk were shared with builds (load average in brackets), so the figures are indicative and the spread is wide.

| Case | Runs |
|---|---|
| One 4 KiB file, to its outcome (30) | 6.8, 7.5 and 10.8 ms |
| 10,000 files of 4 KiB, first version (30) | 700, 1,385 and 1,482 files/s; 4,961 on tmpfs |
| 10,000 files of 5,000 bytes through a cluster, first to last visible (65) | 489 files/s |
| One 2.5 GB file (68) | 1.33, 1.42 and 1.59 s, at about 0.6 CPU s/GB |
| A 0.9 GB directory, unpacked on one thread (68) | 2.55, 2.84 and 2.93 s |
| The same in parallel jobs of 16 MiB, run alternately | 1.27, 1.49 and 2.02 s |

The large file is read back with `O_DIRECT`, so the disk limits it and it misses the 1 s target here. Reading from
the page cache would not test the stored bytes. Verifying parts as they arrive would miss later corruption.

Small files are limited by syncs. With syncs deleted in a temporary build, 2,000 files of 5,000 bytes, run
alternately (85):

| Variant | files/s |
|---|---|
| All syncs | 499, 689, 1,405 |
| No directory sync after each rename | 1,412, 1,535, 1,931 |
| No syncs while staging | 616, 1,075, 1,695 |
| Neither | 2,539, 3,652, 3,924 |

The sync after each rename is serial and costs most. It stays: without it, a power loss can leave file N visible
and file N-1 not. Three smaller changes gave no gain that showed above the noise (files/s, 4,000 files, each on top
of the last, from 701 to 911): no rename for staging that is already gone, 627 to 1,224; a buffered last block
instead of a padded direct write and a truncate, 431 to 792; six staging tasks instead of twelve, 664 to 763. The
first two stayed because they issue fewer operations, and the third was reverted.

On S3, small objects use multipart uploads too. A plain `PutObject` would save requests, but nothing could stop a
paused gateway from sending it late.

### Small files on S3

A batch completed all of its objects one after another, although order matters only within a stream. Its streams now
run concurrently. `publication_benchmark DIR 1000 4096 file|streams=8 STORE ENDPOINT`, against MinIO on the same disk,
run alternately:

| Case | files/s |
|---|---|
| One stream, which is serial, as every batch was | 208, 142, 159 |
| Eight streams | 408, 242, 319 |

One stream stays serial. S3 has no operation that shows several objects in order, and pipelined requests on one
connection would let file N appear after N-1 has failed.

## Long logs

Every gateway follows every log, so taking over from a dead gateway reads nothing. A new or wiped gateway, however, read
every batch, one request at a time, and its share of the orbital nodes waited.

| Option | Verdict |
|---|---|
| Delete old batches | Rejected. A paused gateway could create a deleted `INDEX.intent` again, and an old manifest that returns must find its outcome. |
| Start from the latest snapshot | Rejected. The gateway would list almost no files. |
| **Start from the snapshot that precedes the history which the catalog keeps** | Chosen. The reader finds it by doubling and bisection, because a listing also grows with the log. |

`build/log_benchmark DIR 525600 STORE` writes a year of one file a minute, here on tmpfs. These runs kept 2,048 batches of
history. The product keeps each node's share of 200,000, which is 4,166 with 48 nodes.

| From start to caught up | Time |
|---|---|
| Version 0.1.0, until `obt ls` answers | 18.2, 14.8 and 14.1 s |
| With snapshots, run alternately | 0.11, 0.13 and 0.09 s |
| The benchmark itself, without and with snapshots, one run | 10.6 s and 0.033 s |

On S3 a reader also sends up to 16 requests at once, and the search for an old manifest bisects by the commits' highest
id. Neither gain was measured by itself. The logs still grow by two records a batch.

## Restart with a full catalog

A store can be moved, so start-up decoded each visible status a second time and formatted its path. The catalog now formats the
path when the status is read, from one prefix for each node. The first version read the cluster configuration instead, which the event
loop replaces on a reload while API threads read the catalog. `build/catalog_benchmark`, with 200,000 statuses, alternately at a load
average of 30: 0.59, 0.41 and 0.34 s before; 0.17, 0.13 and 0.18 s now, and up to 0.23 s in other runs. Opening the store adds 0.06 to 0.10 s.
