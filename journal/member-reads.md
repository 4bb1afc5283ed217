# Reading one file of a checkpoint

## Problem

On S3 a directory is one tar object with one SHA-256. Reading a 141 MB member through fsspec's `tar://` took 299 MB, and verified nothing.

## What verifies a member

| Option | Why not |
|---|---|
| The gateway hashes members while it stages | Parts arrive in any order and survive restarts, so member boundaries are unknown. The index would be a record that deletion, backup, mirror and recovery all have to follow. |
| An indexer reads each checkpoint after publication | It doubles the store's reads, and the first `get` races it. |
| States of the file's SHA-256 at member boundaries | They cost no hashing. But they are 32 bytes each in the manifest, and two different hashers produce states, only at multiples of 16 KiB. |
| A SHA-256 of each member in orbit | A second pass of the step that limits `push`. |
| **The running CRC-64 of the archive at each entry, in the manifest** | Chosen: about 11 bytes an entry, signed, and stored wherever the manifest is. It detects damage, not forgery. |

A running CRC makes merging spans free: drop the boundary. Lists between nodes carry 32 statuses in at most 256 KiB, which limits the checksums to 320 spans. Beyond that the
smallest entries merge, so a directory of 1,000 equal files reads up to 4.2 times a member of 20 kB, against 1.05 with 300 files. In a profile of the
satellite during a push of 400 MB, the CRC is not among the nine costliest symbols, so it takes less than 2.7%.

They are encrypted with the payload's key, like the slice states. The first version sent them in the clear, and a CRC reveals a member of a few bytes.

The manifest has no names. A binary search over the spans' first headers finds the member in about 9 reads of 512 bytes, and an unsorted archive falls back to all headers. A test reads
members of 100 kB among 46 entries from MinIO within 1.1 times their size. Checkpoints of earlier releases are read whole and verified by their SHA-256.

## obt://

`benchmarks/archive_reads.py --megabytes 256`, tmpfs, 20 cores of a loaded machine, medians of 3, in seconds. The baselines moved by up to a third between the runs.

| Reader | Copy, directory | Copy, S3 | `dcp.load` of 2,000 tensors, directory |
|---|---|---|---|
| Direct: `cp`, curl, or a local path | 0.15 to 0.24 | 0.32 to 0.41 | 0.63 to 0.91 |
| One growing extent; large reads go straight to the caller | 0.70 to 0.73 | | |
| Several scans, with read-ahead for small reads | 0.78 | 1.26 to 1.42 | 1.90 |
| Read-ahead for reads of up to 16 MiB too; no `tell()` in `read()` | 0.37 to 0.39 | 0.54 to 0.66 | 1.04 |

- fsspec copies in blocks of 4 MiB, each of which was one request with nothing behind it. That was the worst gap, at 3.4 to 4 times.
- DCP stores tensors by size and loads them by name, and reads each from both ends, with about 80 calls of `read()`. Hence extents and not an open response.
- The first benchmark timed out. I suspected the cache, but PyTorch's OpenMP threads were spinning on shared cores.

`latest` is resolved once for each file system object, and those are not cached. The ranks of `dcp.load` each have their own, so its plan exchange compares them. Agreeing through the
process group's store was rejected: a rank that has also read alone would shift the count of lookups, and then mix checkpoints every time.

## Verifying what `obt://` reads

| Option | Verdict |
|---|---|
| The node verifies a file when it is opened | It doubles the store's reads, and a read of one header costs the whole file. |
| Checksums of blocks | They do not fit the manifest, for the same reason as the 321st span. |
| The reader combines the CRC-64 of the ranges that it has fetched | Chosen. At nine tenths it fetches the rest, so a verified member costs at most about a tenth more. |

The first two were rejected by reading. liblzma's CRC runs at 5 to 13 GB/s without the GIL. A file that is no member has only a SHA-256, so it is hashed in the order of the reads, and fetched again from the first gap.
In one run of the benchmark each, without and with verification, `torch.load` of 8 tensors took 0.21 and 0.23 s, and `dcp.load` of 2,000 took 1.09 and 1.28 s, while its local baseline moved from 0.66 to 0.76 s.

A directory of release 0.4.0 has one SHA-256, so no reader can both verify a member and read only that member. Above 320 entries that needs an index outside the manifest, with the costs in the first table. Neither is fixed.

## The program's start

`get --member` of a small file takes 30 ms against 3 ms for `cp`, of which `obt --version` takes 22. `perf` shows 36% in the dynamic loader, 39% in the kernel, 15% in a static
initializer of libhwy that measures the timer's resolution, and 3% in `obt`. Debian has no static libhwy or libjxl, so a fix needs a separate client program or `dlopen`. Not done.
The Python data set and file system call HTTP directly instead, with what `obt endpoint` prints.
