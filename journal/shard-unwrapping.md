# Unwrapping the inner codec of shards

## Problem

Public data sets are Parquet, `.jsonl.gz`, `.jsonl.zst` or tar files of JPEGs. They got a ratio of 1.0 to 1.4, against 4.5 for the same text
uncompressed. The satellite must end up with the user's exact bytes, so it has to repeat the writer's compression.

The development samples had 56 MB of prose and documentation, written by pyarrow 25, Python's gzip, zlib-ng 2.3.3, GNU gzip, pigz, python-zstandard
and both zstd 1.5.4 and 1.5.7. Times are CPU times on a machine with a load of 30 to 50 on 32 cores. docs/benchmarks.md has the figures on other data.

## One mechanism for three codecs

Snappy, deflate and zstd are all literals and matches under some entropy code. The payload keeps each block's code tables as they are, and a model
of the writer's match search predicts the matches from the text. Wrong predictions are corrected. So correctness depends only on the
formats' specifications, and the models decide only the ratio.

| Sample | File, MB | Tables and sizes, kB | Corrections, kB | Ratio |
|---|---|---|---|---|
| Parquet, snappy 1.2.2 | 32.0 | | | 2.520 |
| Python's gzip, level 9 | 21.5 | 65 | 3.0 | 1.690 |
| GNU gzip | 21.5 | 35 | 3.4 | 1.697 |
| pigz | 21.5 | 73 | 4.5 | 1.693 |
| zlib-ng, level 6 | 21.7 | 69 | 3.9 | 1.706 |
| libdeflate, which has no model | 21.5 | 113 | 1,084 | 1.554 |
| zstd 1.5.7, streaming | 20.9 | 58 | 56 | 1.637 |
| zstd 1.5.7, threads | 20.8 | 58 | 29 | 1.635 |
| zstd 1.5.4, streaming; threads | 20.9; 20.8 | | | 1.638; 1.637 |
| Parquet, zstd 1.5.7 at level 1 | 23.3 | | | 1.829 |

Predicting the tables too would gain at most 0.5%, and more for gzip members of a few kB. It was not built.

## zstd: a model instead of a pinned library

Current writers use 1.5.7, and Debian 12 has 1.5.4.

| Option | JSONL; Parquet | Obstacle |
|---|---|---|
| Debian's library alone (an earlier prototype) | About 1.0; 1.23 | It reproduces 1% of level 3 and 41% of the pages of level 1. |
| Both versions, linked statically (an earlier prototype) | 1.65; 1.84 | The build needs more than Debian, and each release of zstd needs another copy. A frame of 2 GB can only be repeated from its start, so no part decodes by itself. |
| **Own entropy coder, and a model of the search** | **1.64; 1.83** | Only levels 1 to 4 have models. Others travel as they are. |

The model costs 0.7% against the pinned library. It serves both versions, and a later one that changes a few decisions costs only corrections.

**No history travels.** A block of the payload begins within a stream, where matches reach into text that it lacks. Sending the window of 2 MiB would cost
about 470 kB a block (computed from the text's ratio). Correcting those matches costs 29 to 55 kB for zstd, and 3 kB for deflate, whose window would cost 7.

**Wrong guess: variants for each match.** zstd has a second search for a window that wraps around in its buffer, and 1.5.7 changed one decision.
I first let the corrections switch between these variants at any match. That worked for 1.5.7. But with 1.5.4 two variants predict the same matches and
differ only in what they index, so the coder stayed with the wrong one: 36 to 53 kB of corrections for a file of 712 kB. Only a unit test with Debian's library
showed it, because the samples' `zstd` program was 1.5.7 too. The encoder now tries the variants on each whole block, which leaves less than 1.5 kB.

## No container parsers

The scanner looks for signatures at every offset: gzip and zstd headers, JPEG markers, and Parquet's page header, whose size field the snappy data repeats.
So it needs no footer and no second pass, and covers tar, directories and Parquet with any of the three codecs. One credit of 32 bytes for each byte of the file pays
for decompressed text and for failed attempts. That bounds both bombs and files full of false signatures. A stream that exhausts it stays compressed from there on.

## JPEG

| libjxl 0.7 | 256 px tiles | Photographs | Encoding, MB/s |
|---|---|---|---|
| Whole file, effort 7 | 1.311 | 1.216 | 3.1; 2.0 |
| **Metadata as text, effort 7** | **1.314** | **1.216** | 3.0; 1.9 |
| Effort 8 | 1.321 | 1.220 | 1.8; 1.0 |
| Effort 9 | 1.325 | 1.226 | 0.7; 0.4 |

Keeping the metadata from libjxl matters more for safety: it then never parses Exif or ICC data, and an invalid profile no longer makes it reject the image.
I expected this old version to abort on bad input, and planned a separate process. It did not, in 15,000 mutated JPEG files, 15,000 mutated payloads and 672 combinations of size,
sampling, color space and coding. But for 39 of those 672 it wrote an image that it could not restore, 3 of them without an error. The comparison on the ground catches these.
Its encoder took a gateway from 484 to 1,247 MiB with two threads on large photographs, so each image now reserves memory by its pixel count.
Debian's build prints a few lines to standard error for each file that it rejects.

## Revised shards

The existing deltas of checkpoints are coded when a pull names its base. For shards, the archive would have to keep every replaced version that some satellite might
still hold, and each pull would wait for the encoder. Instead the recompression job codes one delta against the version that the put replaced, and the reply lists it as an alternative.
The old content is collected once the job ends. The cost is that a satellite two versions behind, or one whose copy has another name in the archive, gets the whole shard.

| 5% of the documents replaced | Unwrapped, MB | Delta, MB | Orbit, MB/s of file a core |
|---|---|---|---|
| JSONL | 12.6 | 0.77 | 71 |
| gzip, level 9 | 12.7 | 0.84 | 4.8 |
| zstd | 12.7 | 0.88 | 8.3 |
| Parquet, snappy | 12.7 | 0.86 | 24 |
| Parquet, zstd | 12.8 | 0.93 | 13 |

The delta is copies of at least 96 bytes, and literals for bzip3. The satellite decompresses up to three blocks of its base from the middle of their streams, so here a window must travel.
It has zeros wherever no match reads it. My first rule used a delta only if it was smaller than the text before bzip3. Those zeros then made it lose on every small block.

## Decoding a delta

A satellite repeats the whole compression of a revised file, for a payload that is 25 times smaller. Four cores need 5 Mbit/s each to keep up with the uplink. The figures are Mbit/s of payload a core from
`shard_delta_benchmark`, at `-O2`, on a machine with a load of 60 to 85 on 32 cores. An idle machine was not measured.

The development sample was 33 MB of documentation, which is about one block. Its columns are cumulative, and were not run alternately, so a difference of 20% is noise.

| | Before | Entropy loops; no undo log; deflate's further chains | Hints; indexing in separate loops |
|---|---|---|---|
| gzip, level 9 | 1.3 | 1.7 | 3.2 to 3.7 |
| zstd | 2.1 | 2.9 | 3.3 to 3.6, which neither change affects |
| Parquet, snappy; zstd | 4.3 to 5.1; 3.5 | 5.3; 5.9 | |

The other sample, 41 MB of a dictionary, has two blocks. Old and new ran side by side, three times.

| | Before | After |
|---|---|---|
| gzip, level 9 | 0.88 to 0.94 | 2.19 to 2.26; without hints 1.27 to 1.34 |
| gzip, level 6 | 1.30 to 1.43 | 2.15 to 2.62 |
| zstd | 1.82 to 2.28 | 2.97 to 3.18 |
| Parquet, snappy | 2.93 to 3.34 | 4.09 to 4.30 |
| Parquet, zstd | 2.93 to 3.25 | 4.00 to 4.37 |

**The target is missed.** The payloads' sizes are unchanged within 0.1%, and encoding is no slower.

- **Further chains.** Two thirds of gzip's time went into the writer's hash chain of 3 bytes. Chains of 6 and 4 bytes find the same match, and a rank for each position tells in one subtraction
  whether the writer's step limit reaches it. No prediction changed. I expected a factor of four, and got 1.3 for the whole decoding: indexing three chains in one loop took 14 ns a byte.
- **Hints.** Where a copy includes a match's whole window, the base's own match replaces the search. With documents of 4 kB that is about two thirds of the text. Hints within 32 KiB of a change were rejected by
  estimate: their corrections would cost more than the changed document. zstd's window of 2 MiB always has a change, so it gets none.
- **Only the copied part of the base** is decompressed. One run showed 30% for zstd and nothing certain for the others. A stream's beginning cannot be skipped.
- **Prefetching zstd's two candidates** gained nothing that three runs could show.

What stands in the way, by the profile of the development sample: for gzip, the remaining search and its indexing take 50%, and bzip3 13%. For zstd, the search takes a third, half of it in cache misses on the window, and bzip3 20%.
Snappy spends a third in bzip3. A delta still arrives several times sooner than the whole shard would, but its decoding can end after the pass.

## Large shards

One truncated gzip stream of 2 GB went through real processes on 4 shared cores: ratio 1.756, and a pull of 384 s, which is 23.7 Mbit/s. The gateway peaked at 1,254 MiB, but the satellite at
1,919. Only the bzip3 step was limited to one thread a core, so further parts held their text and matches meanwhile. The limit now covers a whole block. The first 250 MB of that
stream then peaked at 1,220 and 1,190 MiB. I did not repeat the run of 2 GB, nor run the shorter one without the limit.

## What a satellite of 0.4.0 loses

The store keeps one recompressed payload. A satellite that has announced no payload version gets the put's payload, so Parquet with snappy falls from 1.38 to 1.18 for it.
Keeping both would add a whole bzip3 pass to each job, for the time of an upgrade.
