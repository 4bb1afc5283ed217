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

0.5.0 combined the CRC-64 of the ranges that the reader had fetched anyway, and compared it at nine tenths of a file. That cost at most a tenth more, but
[returned damaged bytes](bugs/partial-read-returns-damaged-bytes.md) to every reader that stopped earlier.

| Option | Verdict |
|---|---|
| Checksums of blocks in the manifest | They do not fit, for the same reason as the 321st span, and stored checkpoints lack them. |
| The gateway verifies a span, and serves and caches checksums of its blocks | It would save the second pass over the network, and share the first among ranks. It needs a new operation and a bounded cache, and was not built. |
| The reader copies the file to a local disk | A member can have 40 GB. Chosen only for [shards](bugs/shard-read-takes-quadratic-time.md). |
| **The first read fetches the whole span, and records its running CRC-64 every 64 KiB** | Chosen. Later reads fetch whole blocks and compare them, so damage that appears between the passes is found too. It needs nothing from the node. |

The first two were rejected by reading. A file without a span is verified by its SHA-256 in the same pass. A process keeps the checksums of 1,024 spans, 128 KiB for each GiB.
There is no second pass for a file of up to 96 MiB, which stays in memory, for a read of a whole file, or for `get()`, which renames its copy once it is verified.

The benchmark above, directory store, 4 cores of a machine with a load of 55, one run each, medians of 3, in seconds. Each read is the first of its process.

| 256 MiB in 8 tensors; in 2,000 | 0.5.0 | Now | Local, in both runs |
|---|---|---|---|
| Copy | 0.45; 0.69 | 0.30; 0.42 | 0.19 to 0.24 |
| `torch.load` | 0.23; 0.89 | 0.54; 1.09 | 0.10 to 0.22 |
| safetensors | 0.29; 0.32 | 0.49; 0.57 | 0.22 to 0.31 |
| `dcp.load` | 0.52; 1.57 | 0.63; 1.75 | 0.22 to 0.98 |

From S3, at a load of 120, the copies went from 1.12 and 1.14 to 0.61 and 0.87, `torch.load` from 0.95 and 1.15 to 1.36 and 1.57, and `dcp.load` from 0.78 and 2.14 to 1.57 and 2.81.

The worst case is not in that table: a read of one header costs the whole member, or the whole directory if that has no spans, and each rank of a resharded load pays it for every file that it touches.

## The program's start

`get --member` of a small file takes 30 ms against 3 ms for `cp`, of which `obt --version` takes 22. `perf` shows 36% in the dynamic loader, 39% in the kernel, 15% in a static
initializer of libhwy that measures the timer's resolution, and 3% in `obt`. Debian has no static libhwy or libjxl, so a fix needs a separate client program or `dlopen`. Not done.
The Python data set and file system call HTTP directly instead, with what `obt endpoint` prints.
