# From the last byte to visible

## Problem

Release 0.4.0 wrote a checkpoint's base, read it back, copied it serially to the visible file, and read that back, all but the first after the last byte.
On S3 it copied the base within the server. A file without a base still had its whole read-back at the end. So the delay grew with the size:
20 s for 4 GB, and 59 s for 40 GB without a base.

## Directory store

| Option | Verdict |
|---|---|
| **Write each verified part to both files** | Chosen. It removes one read, one serial SHA-256 and one copy. |
| **Read each part back right after its write** | Chosen for all but the first 32 MiB, so small files keep their read-back after the sync. |
| Read back after each saved progress | The same guarantee, but with a second queue of jobs. |
| Trust resumed parts | Nothing says what happened while no process ran. They are read again, beside the arriving parts. |

The read-back at the end also noticed foreign writes to the staged file, and a staged file that was deleted and created again by the next write.
`CheckedFile` keeps most of that. It records the modification stamp whenever its last running write ends, and compares it before the next one. A difference voids
all earlier read-backs. While writes run they share one open file, so a replaced file misses them, and their read-back fails. What remains unnoticed is a foreign write,
or silent damage, to a part that has been read back, during one of our own writes or without a new stamp. That equals damage just after publication, which `obt verify` finds.

Later, `ForeignWriteWatch` closed that gap for writers on the same machine. No timestamp separates two writers. A lease is broken by the process's own opens, and inotify does not name the writer. Fanotify does, without privileges
since Linux 5.13. A foreign write to any watched file makes every file under way repeat its read-backs at the end, which costs nothing while nobody writes. Where fanotify is refused, as under Docker's default filter, the stamps remain.

Three alternating runs on an idle machine, 2 GB, four cores, with the station holding the whole payload:

| | Before | After |
|---|---|---|
| With a base: GB/s; over the disk's write rate | 0.33 to 0.36; 0.15 to 0.18 | 0.69 to 0.73; 0.31 to 0.40 |
| Its CPU s/GB | 3.8 to 4.1 | 2.8 to 3.1 |
| Without: GB/s; ratio | 0.84 to 0.92; 0.40 to 0.48 | 0.88 to 0.92; 0.39 to 0.50 |

The ratios vary because the disk's measured rate does, from 1.8 to 2.4 GB/s.

**The limit is not the write rate.** This device serves reads and writes from one queue: alone each reaches 6 to 7 GB/s from huge pages, and together 2.7 to 3.5 each.
A file's byte crosses it 3.5 times (payload written 0.69 and read 0.81, file written and read back), or 5.5 times with a base. The device was busy for 80 to 90% of each run,
at 4 GB/s in all. The target of 0.56 therefore needs the payload's read to go. A cache of arriving fragments would do that at a link's rate, but not
in this benchmark, whose payload arrives faster than it is decoded; it was not built. The read-back is what the first promise rests on.

| Smaller change | Gain by itself |
|---|---|
| Huge pages for the heap's unused end. `malloc` writes a header after each buffer, which had mapped a small page there. | The gateway's huge pages rose from 67% to 80% of its anonymous memory, and its write requests fell by a quarter. No change of the rate was measurable. |
| Saving progress at most every 2 s | Flushes fell from about 730 to 435 for 2 GB. |

The profile has nothing left to remove: SHA-256 in 16 lanes 32%, decoding 29%, CRCs 13%, and the kernel the rest.

### The parts' edges

An earlier round suspected the buffered writes of the partial blocks at the parts' edges, because they took the most time under `strace`, and then concluded that they only wait in the device's queue. **That conclusion was wrong**, and so
was my first model, in which the device's write and read times add up to the measured rate. A replay of the same bytes (16 threads, each writing 8 MiB from huge pages and reading it back, with a sync every 64 MiB)
reached 1.64 to 1.86 GB/s of file for 1.69 writes, and 1.11 to 1.19 for 2.69, on an idle machine on which the gateway had 0.86 to 1.04 and 0.58 to 0.74 with 2.2 of its four cores busy.

Samples of `/proc/PID/task/*/stack` showed the cause. On ext4, a buffered write takes the inode's lock exclusively. So it waits for every direct read and write of that file, and all later ones wait for it.

| Mean number of the 16 jobs that | Buffered edges | `PartialBlocks` |
|---|---|---|
| Wait for the inode's lock | 5.4 | 1.2 |
| Wait for the device | 3.0 | 8.3 |
| Run | 2.5 | 1.9 |

| Option | Verdict |
|---|---|
| Hold an edge back until its neighbor arrives | A part would not be on the disk when its job ends, which the read-back and the saved progress assume. |
| Read the block, merge, and write it directly | A bad read would change a neighbor's bytes after their read-back. |
| **Keep the block in memory, and write it whole for each of its parts** | No read, and no exclusive lock. A block with bytes of an earlier process, and the file's last one, stay buffered. |

On a busy machine, with 1.2 GB, it was faster in all seven alternating pairs: from 0.57 to 0.69 GB/s to 0.68 to 0.74 without a base, and from 0.42 to 0.50 to 0.46 to 0.54 with one.

The idle Zen 3 did not confirm that gain. In three runs it had 0.77 to 1.08 GB/s without a base (0.44 to 0.52 of the disk's write rate), and 0.51 to 0.70 with one (0.28 to 0.34), within the ranges of another idle machine before the change.
Those were not alternating runs, and the disk's own rate varied from 1.5 to 2.4 GB/s. The jobs now wait for the device, at about 0.6 of the replay's rate. The payload's syncs and buffers in small pages are untested candidates for the rest.

Letting only six jobs decode at once, so that the first writes start sooner, gave 0.61 to 1.08 GB/s against 0.86 to 1.04, and on S3 0.71 to 0.88 against 0.76 to 0.90. It was dropped.

## S3

| Option | Uploads | Server writes | After the last byte |
|---|---|---|---|
| Upload the base and copy it | 1 | 2 | The whole copy |
| Upload both | 2 | 2 | Two completions |
| Upload parts as temporary objects, and copy each to both | 1 | 3 | Two completions |
| Publish first, and copy the base later | 1 | 2 | One completion. But visible must imply retained ([delta-bases.md](delta-bases.md)). |

The first two are both used. A gateway that keeps up with its link has bandwidth to spare, and uploads both. One that is behind (the payload is already whole
or spilled, or the store is saturated) copies, and so does a file of at most 64 MiB.

**2.5 times rclone is missed:** the ratio rose from 1.26 and 1.35 to between 1.52 and 1.59 on an idle machine. MinIO takes 3 CPU s/GB for each write, copied or uploaded: 4.1 s/GB with rclone's upload and its start, and 10.2 to 10.7 once the checkpoint had followed.
Its eight cores, which the station shares, so allow 1.3 GB/s for a base, and the target is about 1.7. Only one write for each byte would reach it.

With encrypted payloads, on an idle Zen 3, a gateway that uploads both objects is itself the limit: all four cores are busy at 4.1 to 4.7 s/GB, for 0.76 to 0.90 GB/s (0.4.0: 0.52 to 0.67). MinIO takes 6.2 to 6.6 s/GB, so
its eight cores allow 1.25. On the busy Zen 5, the gateway's time was 25% the first touch of 500 MB of heap, which a larger file amortizes. Decoding took 10%, SHA-256 8%, CRCs 5%, and most of the rest was the kernel's work for tmpfs and the sockets.

## The delay itself

`gateway_costs.py --kind weights --mbps 1200`, three runs on an idle machine, gave these seconds from the last byte to visible:

| A base; its delta | 0.5 GB | 4 GB |
|---|---|---|
| Directory | 0.5 to 0.6; 0.6 to 1.0 | 4.9 to 9.0; 6.6 to 8.1 |
| MinIO | 0.5 to 0.6; 0.7 to 1.2 | 1.4 to 3.3; 7.2 to 9.1 |

**That does not test the target.** The option only sets the plan, and without an emulator the link ran several times faster: whole files became visible at up to 6.5 Gbit/s. So the 4 GB figures are
of a gateway that is behind its link, and include its backlog.

With `obt lab link` holding the rate at 1,200 Mbit/s, one run each on a busy machine gave this. The last byte is when the satellite saw all of it in custody, at 1,119 to 1,186 Mbit/s on average.

| A base; its delta | 0.5 GB | 3 GB |
|---|---|---|
| Directory | 0.05; 0.07 | 0.03; 0.85 |
| MinIO | Under 0.01; the same | 0.08; 0.03 |

With encrypted payloads, `publication_delay.py` on an idle Zen 3 gave this, in one run each, at 1,044 to 1,100 Mbit/s of payload:

| A base; its delta | 1 GB | 12 GB |
|---|---|---|
| Directory | 0.09; 0.19 | 1.13; 0.15 |
| MinIO | 0.01; **1.87** | 0.62; **12.34** |

**The delay of a delta on MinIO grew with its size.** On a busy machine, 1 GB had 1.88 and 2.21 s. A trace of the second of those shows that the gateway uploaded only the base, and copied it after the last part, as it does when it counts
as behind. Why it counted as behind is not established: the first checkpoint's saturation lasts 5 s, which covers the pause between the pushes of 1 GB but not of 12 GB. Both runs of 12 GB logged `disk_unwritable`, on a disk of 74 GB that they nearly filled, and a
spilled payload also selects the copy. On a disk that compilers shared, a directory's 8 GB had 0.20 and 7.8 s, and 3 GB 0.09 and 0.18 s with that disk 60 to 80% busy.

40 GB was not run.

## Not solved

An uncompressed file is linked into a directory store and hashed after its last byte, because only a link that precedes the hash shows later writes. That takes one read of the file.

## 1 TB

A sparse file of zeros went through all three roles, with a preloaded `pwrite` that leaves holes for zeros. Each node was killed and restarted once. One run each, on a busy machine.

| Peak MiB: satellite; station; gateway | | Journals, MB | Start-up, s |
|---|---|---|---|
| 4 GB, compressed | 91; 31; 199 | 4 | 0.06 to 0.09 |
| 1 TB, compressed to 65 MB | 128; 107; 353 | 4 to 7 | 0.10 to 0.22 |
| 4 GB, uncompressed | 208; 146; 67 | 4 to 8 | 0.11 to 0.36 |
| 100 GB, uncompressed | 206; 148; 82 | 4 to 15 | 0.10 to 0.23 |

Nothing needed a fix. The gateway's parts have 128 MiB at 1 TB, so its memory budget lets only two jobs run. The restart at 50% decoded almost nothing again.
