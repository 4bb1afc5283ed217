# One place decides whether a failed read is damage

## Problem

A bad sector and an outage of a disk both fail a read with `EIO`. Each reader guessed for itself. The journal's replay and the payload files took the first
failure for damage, and the record logs the second. The server of pulls waited 5 s, and applied that to S3 errors too. Staged files, spilled ranges, intents,
mirror states and the catalog never took it for damage. Models that injected disk faults found both kinds of mistake: records that were discarded after a dozen
failed reads, and five permanent stalls behind one sector.

## Decision

`File::read_at()` classifies, in `base/platform/failed_read.cpp`. After a failure it reads block by block. A block is a bad sector only if it fails seven times,
and a control block is readable, past the page cache, between any two attempts. That throws `UnreadableDataError`, whose code is `kMalformedData`, so every
reader repairs it as it repairs a wrong checksum. `kIo` now always means that nothing is known: wait, and keep the file. The simulated disk knows which blocks
it has destroyed, and throws the same error.

- The control is a block of the same file that is not all zeros, because a hole is read without the disk.
- A file without such a block, as most records are, uses a nearby file of the same device. That is weaker evidence, so the first verdict waits 2 s. Three
  unreadable files in the smallest directory tree that has as many, without a readable one, are an outage.
- A journal file without any readable block still gets ten minutes, because giving it up cannot be undone.

## Options that were rejected

| Option | Why not |
|---|---|
| Count failures | Any count is exceeded by a longer outage. A run of consecutive failures can never alternate with successes. |
| Time alone | An outage of a minute would destroy what one of a second does not, and a short command has no earlier observation. |
| A listing of the directory as the control | The kernel answers it from its cache. |
| A probe file that is written and read | It fails on a full or read-only disk, and NFS has no `O_TMPFILE`. |
| Throw from `ObjectStore::read_record()` | Tried first. About thirty callers test only for existence or compare bytes, and `archive detach` failed on one. A record with a bad sector now reads as empty, and so fails its checksum. |

## Cost and limits

A read that succeeds costs nothing more. A failed one costs up to 14 reads for each bad block, which is slow on a drive that retries by itself. With a bad
first block in every file of a gateway and a satellite, a test's start takes about 15 s longer. A fault that affects exactly one file for over 2 s looks like damage,
and is repaired like it.
