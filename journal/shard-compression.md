# Shard compression

## Problem

The uplink carries 20 Mbit/s and is always full, while a gateway has spare CPU. The target is 2.5 times the bytes
on text and no loss on random data.

## When to compress

At `obt put`, not at each pull. Admission needs the compressed size before the first byte is sent, fragments need
a hash chain over fixed bytes, and one shard serves many nodes. Level 1 on the first 4 MiB decides. A shard that
begins with incompressible data is therefore never compressed; the opposite mistake costs only zstd's block headers.

## Level

`zstd -LEVEL -T4 --zstd=wlog=23` 1.5.4, one run each on a loaded machine, so the costs are indicative. The prose is
the GCIDE dictionary (Debian's `dict-gcide`, 40.0 MB). The code is libstdc++ headers and Python's standard library
(22.9 MB).

| Level | Prose ratio | CPU s/GB | Code ratio | CPU s/GB |
|---|---|---|---|---|
| 1 | 2.78 | 6 | 4.92 | 4 |
| 3 | 3.10 | 16 | 5.38 | 11 |
| **9** | 3.61 | 85 | 6.52 | 34 |
| 12 | 3.72 | 134 | 6.68 | 101 |
| 15 | 3.84 | 1,249 | 6.86 | 411 |
| 19 | 4.17 | 2,014 | 7.54 | 1,139 |

The first guess was 12. It gains 3% over 9 for 1.6 to 3 times the CPU. The fleet asks for 9.6 TB of shards a day:
as prose, that is 9 cores at level 9 and over 200 at level 19.

## Through a cluster

`obt put`, then `obt pull --wait`, over a 20 Mbit/s uplink with 5% loss and 30 ms delay; one run each. The time
includes the request and publication.

| Shard | Bytes | On the link | Pull | File Mbit/s |
|---|---|---|---|---|
| Random | 11,000,000 | 11,000,000 | 4.99 s | 17.6 |
| Prose | 39,952,321 | 11,072,070 | 5.43 s | 58.8 |
| Code | 22,944,616 | 3,516,941 | 1.84 s | 99.9 |

## bzip3 replaces zstd

Block sorting gains more than any zstd level. The code corpus is now 23.4 MB, and the tokens are the prose in a vocabulary of 50,257 as uint16 (22.0 MB).

| Ratio | zstd -9 | bzip3, 8 MiB | 16 MiB | **32 MiB** | Over zstd -9 |
|---|---|---|---|---|---|
| Prose | 3.61 | 4.97 | 5.10 | 5.23 | 1.449 |
| Code | 6.50 | 7.97 | 8.07 | 8.13 | 1.250 |
| Tokens | 2.12 | 2.57 | 2.63 | 2.69 | 1.272 |

A state takes six times its block, so a process runs two at most. With 160 MB of prose the gateway peaked at 493 MiB and the node at 452 MiB. Each block
is now sampled by itself, so an incompressible start no longer matters.

The price is latency. One run each at 20 Mbit/s, on a machine with four times more runnable threads than cores:

| Seconds; zstd, then bzip3 | `put` | On the uplink | Until visible |
|---|---|---|---|
| Prose, 40 MB | 1.4; 34 | 5.1; 3.6 | 5.1; 26 |
| Code | 0.6; 10 | 1.8; 1.6 | 1.8; 7.2 |
| Tokens | 0.9; 21 | 4.7; 3.9 | 4.8; 7.8 |
| Prose, 160 MB | 2.2; 29 | 19.5; 13.5 | 20; 24 |

The uplink is the scarce resource and decoding continues after the pass, so bzip3 is the default.

## bzip3 moves behind the put

**Problem.** With bzip3 in `put`, text went in at 10 MB/s on any number of cores, because two states were allowed for each process. The fleet needs 111.
A 20 KB put waited 18 s for a state. uint8 masks were not compressed at all.

One core of a loaded machine, in CPU time, on the first 32 MiB. The headers are `/usr/include`.

| Ratio (MB/s encoded) | Prose | Headers | Tokens | Masks |
|---|---|---|---|---|
| zstd -3, blocks of 1 MiB | 3.05 (113) | 8.4 (273) | 2.31 (100) | 45.5 (856) |
| zstd -9, blocks of 2 MiB | 3.47 (26) | 10.6 (59) | 2.54 (26) | 51.7 (138) |
| **zstd -9, one stream** | 3.59 (22) | 11.1 (59) | 2.61 (25) | 51.7 (142) |
| bzip3, 8 MiB | 4.97 (5.0) | 13.5 (11) | 3.40 (4.4) | 40.3 (68) |
| **bzip3, 32 MiB** | 5.28 (5.3) | 14.2 (10) | 3.57 (4.3) | 39.5 (68) |

**The fast coding** is the stream of 0.2.0. Level 3 would be four times faster, but a shard that is pulled at once would be 18% larger than in 0.2.0,
and released nodes accept no zstd block above 2 MiB. Telling zstd the size of a small file saves its 12 MB of tables, but made some files up to
42 bytes larger; shrinking only the window changes no size. Of 71 files from 100 bytes to 14 MB, none is larger than in 0.2.0.

On an idle machine the median `put` is 7% slower than in 0.2.0 on 4 cores, and 18% on 16. It now decodes and hashes its own payload, as every
source must, and jobs may start beside it. Their shares were not measured.

**Wrong guess.** Fixing the bzip3 fault was expected to shrink the masks. They are 31% larger with bzip3 than with zstd, so the job now compares.
Version 1.2.2 rejects a block whose Burrows-Wheeler index equals its size. A gateway with 1.5 would verify such a block and send it to a node with 1.2.2, so
the encoder reads the index and refuses the block itself. Blocks of 1.2.2 and 1.5.2 decode with the other version.

**Which payload a pull gets.** A node and a station keep the first payload that they hear of, and a pull is usually requested right after its put.
These options were compared by analysis; only the last was built.

| Option | Result |
|---|---|
| Whatever exists when the ticket is issued | The usual pull never gets bzip3. |
| Replace the payload in a later reply | Stations have prefetched the first one, and released ones reject the second. |
| Issue the ticket without content, and look it up later | A second put would change the version, and two gateways could choose differently. |
| A provisional ticket, and a final one in the pull log | One more append for each batch. Version, ETA and protection from the collector hold from the start. |

The price: prose that is pulled in the contact of its put is about 1.5 times as large as before. Waiting would cost more, because 32 MiB take 13 s to
recompress and then save 1.3 s of uplink. And while a ticket is provisional, no station has its data, so an archive outage that begins then costs the pass. A request from orbit
that must wait for its ticket is answered without one after 2 s; the first version answered at once, and so gave zstd to every request of a first contact.

**Memory of 500 concurrent uploads of 1 MiB,** on 32 cores. Puts took 1,042 MiB with one permit for each core, and take 391 with 16 permits and buffers
sized to the file. Pushes took 844 MiB, 602 with the permits, and 127 once no connection's thread kept a zstd context.
