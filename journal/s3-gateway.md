# An S3 gateway: HTTPS, latency and idle cost

All runs used MinIO on loopback with its data on tmpfs, on a shared machine with a load average of 7 to 30. "Before" is the
archive code of commit fd54e06. Triples ran alternately. `benchmarks/delay_proxy.py` added the round trip of 40 ms.

## HTTPS

**Problem.** Every earlier test and benchmark had used plain HTTP. Over HTTPS, connections timed out on loopback. Each libcurl
handle parsed and kept the system's CA bundle, and 64 handles doing so at once exceeded the connect timeout of 5 s.

| `publication_benchmark DIR 1000 4096 streams=64 STORE https://...` | files/s | Peak MiB |
|---|---|---|
| Before | 65; three more runs were stopped after 40 s, so under 25 | 98 |
| Use only the CA directory, and the bundle after a failed verification; once | 839 | 43 |
| The same on a system that has only the bundle; once | 17 | 129 |
| **One certificate store for all handles** | 837, 912, 938 | 44 to 46 |
| The same on a system that has only the bundle; once | 1,014 | 43 |

All rows but the first include the changes below. Those alone made the timeouts more frequent.

## Small files

A file takes five requests: create the upload, write its staging record, upload the part, complete the upload, and delete the
record. Only the completions of one stream are serial, which the promise of order requires. At 43 ms a request, a stream's limit is
23 files/s.

Three other limits were not required:

- A batch completed at most 16 streams at once. It now completes 64, with 256 threads for all batches and log reads together.
- Small uploads and deletions filled the 64 request threads in the order of submission, ahead of log records, shard reads and the
  first request of a large file. They now have a ranked queue with 128 of 256 threads. A stream stages 64 files ahead, not 512.
- A large file waited for one batch of 32 small files, and its own batch held 32 more. A batch now takes as few as 8 of each stream
  while another stream has fewer, or is uploading.

| `publication_benchmark DIR COUNT 4096 MODE STORE ENDPOINT` | Before | Now |
|---|---|---|
| 40 ms, 2000, `streams=64`, files/s | 192, 194, 198 | 507, 516, 522 |
| 40 ms, 1000, `streams=8`, files/s (limit 186) | 121, 123, 130 | 149, 150, 152 |
| 40 ms, 200, `mixed`, files/s (limit 23) | 20, 20, 20 | 20, 20, 20 |
| The same, seconds for its 32 MiB file | 3.01, 3.01, 3.09 | 0.89, 0.90, 0.91; 1.42 in an earlier run |
| No delay, 1000, `file`, files/s | 310, 310, 353 | 335, 359, 392 |
| No delay, 2000, `streams=8`, files/s | 1,104, 1,216, 1,325 | 1,122, 1,140, 1,287 |
| The same, CPU seconds | 12.8, 13.8, 14.8 | 16.3, 17.2, 17.7 |

The three changes were not measured separately. CPU time rose by a quarter. In a profile most of it is threads that sleep and wake,
partly on the lock of the one malloc arena: with `glibc.malloc.tcache_count=256` it fell from 11.8 to 9.1 s.

Reading the code showed two more delays, which were removed but not measured. A backlog displaced the abandonment of a later file
from every batch, and the three range reads of a shard's fragment ran one after another.

| Not built | Reason |
|---|---|
| No staging record for a small file | A gateway that finishes another's batch finds through it the uploads that it must abort, and older gateways know no other way. |
| One `DeleteObjects` for a batch's records | It saves one request in five, and no file waits for that one. |
| Overlapping batches with disjoint streams | It would save a large file up to 17 more round trips, but each open batch adds 500 ms to a takeover, and other gateways would not see a reported outcome until the earlier batches end. |

**A wrong guess.** A directory store seemed 20 to 35% slower with 256 request threads, so its deletions were limited to four at once.
That gained nothing and was reverted. The new build had always run second, and ext4 without a journal skips recently deleted inodes, so
runs slow their successors. In rotating order on tmpfs, the builds gave 4,584 to 6,777 (before), 4,962 to 5,772 (now) and
5,256 to 6,257 (limited) files/s. On the shared disk all three varied by a factor of three or more.

## Idle cost

The target is 20 MiB and 0.3% of a core. A gateway never closed a connection, so it kept the buffers and descriptors of its highest
concurrency. It now closes one after 15 s without use.

`idle_fleet.py --orbital-count 48 --station-count 12 --archive-count 3 [--s3 STORE ENDPOINT] [--push-count 20]`, one run each.
Figures are the median gateway's resident MiB, and in brackets the anonymous part.

| | Before | Now | CPU now |
|---|---|---|---|
| Directory, fresh | 13.7 (1.6) | 13.7 (1.6) | 0.06% |
| Directory, after 960 files | | 18.1 (5.6) | 0.06% |
| HTTP, fresh | 21.6 (3.4) | 21.1 (2.9) | 0.08% |
| HTTP, after 960 files | 27.9 (9.5) | 26.7 (8.1) | 0.06% |
| HTTPS, fresh | 65.2 (46.0) | 23.5 (4.3) | 0.14% |
| HTTPS, after 960 files | 81.6 (62.0) | 29.9 (10.4) | 0.08% |

CPU was 0.05 to 0.06% before; the connections now close during the measurement.

**The memory target is missed.** File pages alone are 18 to 19.5 MiB. About 6 MiB of them come with libcurl: its dependencies, and
the parts of libcrypto that it initializes. Our own HTTP client and request signing would save some of that, but would still need
OpenSSL, and even a directory gateway has under 2 MiB to spare after traffic. It was not built.
