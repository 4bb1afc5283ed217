# Push, put, get and verify against the hardware

## Problem

`benchmarks/end_rates.py` showed these commands at 0.2 to 0.56 of their limits. `get`, `verify`, `put` and a restore's encoding alternated
I/O and hashing on one thread. `push` already had threads, but four cores were busy with 6.2 to 6.5 SHA-256 passes of work.

All figures are from Zen 5 guests. "Idle" ones are three alternating runs of 2 GB on a machine that ran nothing else. The others are from
a machine with more compilers than cores, where only CPU time means much, and that varies by 10%.

## Result

| Idle, four cores | Before | After |
|---|---|---|
| `push`, over one SHA-256 stream | 0.52 to 0.56 | 0.63 to 0.64 |
| Its CPU time, in passes | 6.2 to 6.5 | 5.4 to 5.5 |
| The same without a base copy: rate; passes | | 0.71 to 0.75; 4.7 to 5.1 |
| `put` | 0.38 to 0.41 | 0.72 to 0.75 |
| A restore's encoding | 0.44 to 0.48 | 0.63 to 0.69 |
| `verify`, GB/s | 1.01 to 1.15 | 2.5 to 3.8 |
| `get`, GB/s | 0.42 to 0.46 | 1.41 to 1.52 |

## Each change

| Change | Its own gain |
|---|---|
| `ChunkPipeline`, taken out of the push's store code, for all five paths | All of `get`'s and the restore's, apart from the kernels. `push` gains nothing. |
| Descriptors instead of a body | `push` from 5.95 to 4.9 to 5.3 passes. The client fell from 0.65 passes to 0.10. |
| Read-ahead advice only for pages that are not cached | The client from 0.10 passes to 0.04 |
| Scalar loads instead of gathers in the rANS encoder | bf16 from 1.77 to 1.33 ns an element, fp32 from 1.95 to 1.46 |
| The same in the decoder, with unrolled lane loops in both | Encoding 1.22 and 1.32. Decoding from 1.00 to 0.75, and from 1.33 to 1.05. AVX2 gains 0 to 7%. Intel and Arm were not measured. |
| Up to seven SHA-256 states in a push's manifest | `verify` exceeds one stream, which is 1.6 GB/s |
| A downloaded directory's large members go straight to their files | See [Interfaces](#interfaces) |

### How the node gets a local file

| Option | Verdict |
|---|---|
| The client sends a path | The node would open it with its own rights. |
| `sendfile()` into the TCP connection | The socket refers to the pages, and TCP does not say when the node has copied them. A write after the client's last check would go unnoticed. |
| The whole API on a Unix socket | A second listener to configure and authenticate, and libcurl cannot send descriptors. |
| **The client listens on an abstract socket, and names it in an ordinary request** | Tokens, TLS and refusals are unchanged. The HTTP body is one byte, which the client sends after its checks. |

The offer travels as a `Content-Encoding`, because 0.4.0 answers an unknown one with 415. With only a new header it would have stored a file of one byte.
Any failure on the node is also a 415, so the plain upload that follows finds the cause and reports it as it always did.
The offer names the boot and the network namespace: on another host, a stranger could have bound the socket's name and relayed the secret.
The node reads only regular files of local file systems, since files in `/proc` may check the reader's rights and not the opener's.

### Where `verify` gets its states

The payload's part index has such states, but the gateway deletes the payload. A record beside each file would need its own deletion, backup
and mirroring. At most 224 bytes in the manifest reach the log and the catalog with no further code. They are only a hint: the slices lead from
the initial state to the signed digest, or else the file is hashed serially.

## Rejected

| Idea | Measurement |
|---|---|
| Restarting the payload's chain every 64 MiB | Not built. That hash has its own thread, which is busy 0.69 as long as the file's, so it limits nothing. Threads do not reduce CPU time, and 16 SIMD lanes would need 1 GiB of buffers. |
| A chain of segment digests, hashed in 16 lanes | Not built. At half the cost per byte (`hash-chain.md`) it saves 0.35 of 5.4 passes, for a second format in every node. Reconsider it with encryption, which changes the payload anyway. |
| Both hashes interleaved on one core (`experiments/paired-sha256`) | I expected the second stream to be free, since SHA-NI is bound by latency. Two take 0.75 s/GB and one 0.55. That saves 0.44 passes, but caps `push` at 0.74. Moving the message schedule to AVX-512 did not help: 0.76 to 0.81. |
| Encoder threads at nice 10; two or three of them; queues of 40 and 96 MiB | Idle: 0.55 to 0.78, against 0.64 to 0.74. No order held over three runs. |
| A queue of 12 MiB, to stay in the L3 cache | 4.0 to 4.2 passes against 4.2 to 4.3, without a base copy. Not tried on an idle machine. |
| `vpexpandd` in the decoder | 3%, for code outside Highway |
| Preallocating the base copy | A test of buffered writes fell from 0.26 to 0.16 s/GB, which is 3% of a first push. It would need accounting, and a truncation. |
| Direct writes for the base copy | Not built. With 1.69 writes for each byte, this disk would allow 0.7. |

## The limit that remains

Idle, 3.4 to 3.8 of the four cores are busy, so the rate follows the CPU time. This is a first push on the busy machine, in passes:

| SHA-256 of the file and the payload | Codec and verifying decode | Kernel: base copy and payload | Kernel: reading the file | Copies, CRCs, parity, zstd samples | Client |
|---|---|---|---|---|---|
| 2.0 | 1.4 | 0.9 | 0.3 | 0.5 | 0.04 |

The hashes are 1.69 passes of work, but run 17% slower beside other threads than the lone stream by which the target divides. Hashes, codec and read
already take 3.7 of the 4.0. Reaching it needs the chain of segment digests, and a base copy that is a reflink. `put` has no base copy, but finds
no twins either, because it cannot read its staged payload back. It codes the fp32 master by itself, and so encodes and hashes more.

With encrypted payloads, on an idle Zen 3, samples every 0.2 s show 3.5 to 4.0 busy cores throughout `push` and `put`, and 3.0 to 3.6 in a restore's encoding. So only less CPU time would help, and none of these variants has less.
The figures are GB/s in three runs of 2 GB, whose host became busier in the third. One SHA-256 stream has 1.58.

| Variant | `push` | `put` | A restore's encoding |
|---|---|---|---|
| 0.4.0 | 0.94; 0.76; 0.85 | 0.61; 0.48; 0.58 | 0.65; 0.67; 0.75 |
| Current | 0.99; 1.16; 0.92 | 0.95; 1.12; 0.80 | 0.90; 1.11; 0.88 |
| A queue of 16 MiB instead of 48 | 0.97; 1.15; 1.07 | 0.87; 1.14; 0.95 | |
| 24 MiB and three encoders; for `put`, 96 MiB | 1.05; 1.15; 0.84 | 0.94; 1.20; 0.94 | |
| Six encoders, because they wait for the reads of twins | | | 0.89; 1.02; 0.73 |
| Six encoders, and direct writes for the base copy | 0.89; 0.97; 0.58 | | |

I had expected direct writes to save the 0.9 passes of the page cache. They saved no CPU time (3.4 to 4.3 s/GB against 3.2 to 4.0): this prototype copied each unaligned block first, wrote its edges through the cache, and read twins from the disk.

`get` runs at 0.9 to 0.95 of one SHA-256 stream, which is its limit. On separate machines, seven `get`s of 12 GB had not ended in 150 s (`main-job-time.md`), and I suspected that MinIO's cost for a range grows with the object's parts.
It does not: with four drives and one parity block on one machine, 1 GB took 1.3 to 1.5 s and 12 GB 9.0 to 10.1 s, at 1.6 to 1.7 CPU s/GB of MinIO for both. One gateway's link there carried 827 Mbit/s, at which one such file takes 116 s.

## A base copy cost a push its storage

A push of 32 GB from a pipe was refused for a full disk that its payload fitted. Its base copy had grown to the free space, although one above a
quarter of the storage is deleted at the commit. It then discarded itself, and counted as 0 bytes during the seconds that the file system needed to free
it. The push saw no space and no release in progress, and waited only 0.2 s. The copy now stops at the quarter, and counts until its removal is committed.
On a tmpfs of 1,200 MiB, a payload of 1.05 GB was refused twice before, and accepted twice after. A unit test forces the order.

## Interfaces

`benchmarks/interface_times.py` on four idle cores, in seconds: the range of three runs of 0.4.0, then of this version.

| Input | `push` | `verify` | `get` | `put` |
|---|---|---|---|---|
| 1 GB of random bytes | 0.69 to 0.71; 0.68 to 0.70 | 0.90 to 1.07; 0.39 to 0.46 | 2.25 to 2.40; 0.75 to 0.82 | 1.66 to 1.88; 0.70 to 0.81 |
| 250 MB of text | 0.74 to 0.81; 0.69 to 0.81 | 0.23 to 0.32; 0.10 to 0.12 | 0.57 to 0.65; 0.21 to 0.27 | 2.9 to 3.7; 3.1 to 3.5 |
| 1 GB of weights in four files | 1.27 to 1.71; 1.10 to 1.45 | 0.96 to 1.06; 0.42 to 0.45 | 3.02 to 3.08; 0.75 to 0.95 | 1.84 to 2.01; 0.97 to 1.14 |
| 20,000 small files | 0.74 to 0.99; **0.97 to 1.14** | 0.48 to 0.52; **1.81 to 1.96** | 2.1 to 2.5; 1.65 to 1.75 | 1.19 to 1.34; **1.39 to 1.95** |

The worst gap was `get` of a directory, which stored the archive and then copied each member. The pipeline alone had gained nothing there.
The bold figures are regressions that I had caused and not foreseen. Slices read each small file with direct I/O, and now use the page cache as the
serial path does. Small files crossed the Unix socket, probably in lockstep with its buffer of 208 KiB, and such a directory now has a plain body.
In one run on the busy machine, `verify` then took 0.55 s against 0.60 before all changes, and `push` 1.61 against 1.59. `put` of text is bound by zstd's level 9.

`get` from S3 reached 0.69 to 1.05 of rclone in three runs, on the busy machine only. It takes 2.9 CPU s/GB to rclone's 1.3, because the bytes cross a second
socket and are hashed. Reserving each response's size and a larger receive buffer had saved 0.35.

The CLI takes 19 to 22 ms before it does anything, and a small push adds 3. All of it is the loading of 58 shared libraries. Preloaded one at a time
into `/bin/true`, libcurl with GnuTLS, Kerberos and LDAP takes 7.3 ms, libarchive with ICU 3.8, and OpenSSL 2.1. Highway 1.0.3 takes 5.1, mostly in an
initializer that calibrates a benchmark timer. Static linking would give up Debian's security updates, and Debian has no static Highway. So this stays:
a program that submits many small files uses `/v1/batches`. Defining `hwy::platform::TimerResolution()` in `obt` would skip that initializer, which is 13% of the samples of `obt --version`,
but replaces a library's internal function for 3 ms.

A directory of small files costs the client 45 µs a file, nearly all in the system calls that detect a change.
