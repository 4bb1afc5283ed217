# The speed of a push

## Problem

With compression, an orbital node took 5 to 8 CPU s/GB instead of 2, and `push` of 40 GB took minutes. The targets for full training state were
4.5 CPU s/GB with sending, and 1.1 s/GB on four cores. This was the profile on a Xeon, in s/GB, of 5.8 in all:

| SHA-256 of the file and of the payload | Float kernels, both ways | CRC-32C | `memmove` and `memcmp` | The base copy's page cache | Sockets, reads, sending |
|---|---|---|---|---|---|
| 1.53 | about 1.5 | 0.42 | 0.49 | about 0.4 | about 1.2 |

A CRC costs 0.03 s/GB in the cache. But a block of 2 MiB and its temporaries did not fit the L2 cache, so each pass started cold.
The floor is about 3.9: the hashes, the kernels and sending. The file's serial hash alone takes 0.85 s/GB of wall time.

## Each change

`benchmarks/push_costs.py` on the Xeon, three alternating runs, CPU s/GB. Its first push has a copy and no base, which separates the rows.

| Change | Before | After |
|---|---|---|
| Tiles of 2,048 elements: the verifying decode compares and checksums each one in the L1 cache, tokens are counted there, and the rANS stream is not copied. Without a base, raw bits are computed again instead of stored. | 4.77 to 5.09 | 4.54 to 4.60 |
| The same with a base, of which a trial reads 16,384 elements before the rest of a block | 5.22 to 5.66 | 4.71 to 4.83 |
| Then no base and no copy (`delta-bases.md`). A twin is decoded again from the payload. Writes fall from 1.68 to 0.70 of the file. | 4.71 to 4.83 | 4.14 to 4.24 |
| The client reads a directory straight into libcurl's buffer, not through a thread and a socket pair (the client's time) | 0.73 to 0.78 | 0.54 to 0.59 |

Wrong guess: prefetching, and unrolling to keep the rANS states in registers, left the fp32 encoding kernel at 0.275 s/GB. It is limited by its instructions, and the
format, which passes raw bits through the states, is fixed by released gateways. Smaller blocks would have fitted the cache without new code, but
repeat the column scales, for a computed 0.3% to 0.8% of the payload.

## Encoding after `push` returns

`experiments/deferred-encoding` hashes, writes and syncs the file first, and encodes from the disk. On an idle EPYC with four cores, for a directory
and through `curl`:

| Design | `push` returns, s/GB | The payload is ready, s/GB | CPU s/GB | Written |
|---|---|---|---|---|
| **Inside `push`** | 1.31 to 1.39 | The same | 4.9 to 5.1 | 0.70 |
| After it, even without parity for the file | 0.86 to 1.06 | 2.21 to 2.38 | 5.6 to 6.0 | 1.70 |

So only the deferred design meets 1.1 s/GB. For 40 GB it frees the job 15 s sooner, but the checkpoint can leave 38 s later. It also needs 2.4
times the storage, and `push` could no longer refuse a file by its compressed size. The wait for the ground is what counts, so encoding stays inside.

## What remains

On the EPYC, which has only AVX2, all four cores are busy and both targets are missed. There the client took 1.1 to 1.2 CPU s/GB for a file, but 0.66 for a directory
of the same bytes. The probable cause is AMD's slow `rep movsb` when the destination is 16 bytes past the source's page offset, as libcurl's buffer
is; a tar header shifts that. The client now shifts a file's offsets too. That machine was not available again, so this is **not measured**.

## Time at both ends

An ETA allowed 1 s for each GB of payload after the last byte. A small delta of a 40 GB file takes as long as that file, so ETAs and admission now
count the file. `advise` assumed 500 MB/s for `push`, which measured 330 to 760. It now takes the slowest of the node's last four large pushes.

## Lightning's `last.ckpt`

| Option | Verdict |
|---|---|
| A delta against the pending file | Its base is not on the ground, and may be abandoned, so a replicated delta would not be a copy. Full state has no base anyway. |
| Withhold the payload while the gateway copies the earlier file | It needs a new signal. An older gateway, or a deleted file, would cost part of a pass. It still takes the node's CPU time and storage. |
| **`watch` compares its SHA-256 with the stream's newest push** | It works with any gateway, and treats the file like the link that `save_last="link"` writes. With `--keep-latest`, it no longer supersedes its original. |

An explicit `obt push` of a duplicate is small only once the original is a base.
