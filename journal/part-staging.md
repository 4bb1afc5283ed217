# Staging a checkpoint at the gateway

## Problem

Compression moved the bottleneck from the link to the gateway. Release 23e9e9e wrote each byte of full state 2.67 times, or 3.67 times in a
directory, and uploaded it to S3 twice, from a window of 64 MiB. It hashed the file in order, so a late first range or a restart left all of the
work for after the last byte. The floor is one write of the payload (0.67) and one of the file. The [last section](#against-earlier-releases) has the
figures from an idle machine. The others are from a busy one, with checkpoints of 0.5 to 2 GB.

## Where the file's hash states go

An old gateway must still publish a new node's pushes, and a node does not know which gateway will get them.

| Option | Verdict |
|---|---|
| In the manifest | 40 GB needs 3 MB of states, and a manifest is in many control messages. |
| In block headers, or a new kind of block | The released decoder rejects both. |
| In unused bytes of bodies | Each method has different slack, and raw blocks have none. Out of order, a decoder would also have to search for markers. |
| **A trailer that looks like a truncated raw block** | The released decoder buffers it and never decodes it. Its last 32 bytes are the file's SHA-256, which identifies it without a manifest field. |

A trailer arrives last, so every sender now sends it first: one comparison in `SendQueue`. An old station may not, and an old node has no trailer.
The gateway then starts by scanning headers and hashing in order, and changes over when an index arrives. Both mixes ran against the released binary.

Parts of exactly 8 MiB would cut a block of up to 2 MiB at each boundary, and so decode up to a quarter twice; bzip3's blocks of 32 MiB five times.
Parts therefore end at block boundaries. That costs up to 63 bytes of the file in each index entry, and two buffered writes of partial pages.
The index is 0.008% of the file, which is 1.2% of a delta with ratio 144.

A decoded part is verified by the file's hash, so its payload is no longer hashed a second time. Only a part that fails starts that check, to tell
a corrupt payload from an invalid one. Before, a consistent but wrong first fragment could fail the transfer for good.

## Bases

| Option | Verdict |
|---|---|
| A reflink | Best, but ext4 has none, and a second mechanism would need its own fault tests. |
| **Hard links** | No write and no space. An edit in place or a bad sector now hits both names. The node keeps a pending delta's base, so that costs a resend and no data. |
| On S3, copy the visible file to `bases/` afterwards | No delay. But if a user moves the file away first, one disk loss in orbit loses the next delta. |
| **On S3, upload the base and copy it to `objects/`** | The copy of 128 parts at once comes after the last byte. That is a real cost: a gateway that kept up with its link had almost no delay before. |
| On S3, one base object for each part, copied as it arrives | No delay, but 5,000 objects for each base, which older gateways cannot read. Not built. |

The gateway cannot know which tensors the next delta will use, so it caches those that this one used. On full state that is 0.14 of the file, and
downloads fall from 0.29 to 0.00 from the third checkpoint on. Caching all of a stream's first file would save that one download, and write seven
times as much.

libcurl 7.88 signs `UploadPartCopy` wrongly, because it sorts `x-amz-copy-source-range` first. We now sign requests ourselves. One test passed despite
that: the retry found the base intact and uploaded the file directly. So a system test now counts the uploaded bytes.

## Restarts

Verifying the staged file again would take a whole read-back, and `ListParts` needs another permission and cannot say which parts were verified.
Instead a file in the data directory lists the verified parts, at most 128 times for each transfer. The next process takes the staging over under a
name of its own, so that the cleaner cannot remove it. The read-back at the end covers whatever happened to it meanwhile.

## Each change by itself

| Change | Gain |
|---|---|
| Hard links | Writes 2.67 to 1.67 |
| Members straight into their files | A further write and a read less for a directory: 3.67 to 1.67 with the links. Without the index's hints, 1.69 to 1.80. |
| `UploadPartCopy` | Uploads 2.00 to 1.00 |
| The cache | Downloads 0.29 to 0.00, for 0.14 more local writes |
| Checking free space first | 2 GB of zeros and a store of 300 MiB: 8.8 GB written in a minute before, and none now |
| `fallocate` ahead of the parts, since ext4 serializes allocating writes | Sixteen plain writers gained 1.4 to 2.5 times on a busy disk, but only 6 to 10% on an idle one. Through `obt` it was within the noise. |
| `std::copy_n` for `std::ranges::copy` | g++ 12 compiles the latter, from const bytes, to a byte loop. It was 27% of the gateway's CPU time on a frozen model. |

Lanes, fewer copies and the omitted payload hash were not measured separately. With the links they took CPU time from 3.8 to 4.0 s/GB to 2.5 to 2.7,
where 0.2.0 had 1.9 to 2.1. What remains is SHA-256 of the file (20%) and of arriving fragments (14%), decoding (26%) and CRCs (23%). The CRCs mostly
wait for memory, since they are the first to touch what the disk has read.

## Misses

48 deltas at once reach a third of the target, and less than 0.2.0 does with uncompressed files. The four cores are saturated at 5 to 6 s/GB. That test
has bf16 deltas, the most expensive codec, and tmpfs, which allocates and copies every page. But even 2.4 s/GB, the cost on a disk, allows only 13 Gbit/s
on these machines, where 0.2.0 also takes 1.7 times the CPU time from which the target was derived.

The one complete 40 GB run wrote 12 GB again after its restart. The likely cause is that `SendQueue` read the index first, but sent what it had read in the order of
offsets, so the index often still crossed last. A simulator test confirmed that order, and it is fixed; the run was not repeated. The other run timed out without output, and we do not know why.

A frozen model's bytes cross the disk three times: the base is read, and the file is written and read back. Only reflinks of unchanged tensors would avoid that.

## Memory and threads

One job takes a part from the payload to the store, so memory follows the number of running jobs, which one queue bounds for all files. Spill writes
have a queue too. S3's concurrent requests share one pool instead of starting threads for each call. A pool that is refused a thread goes on with
those that it has, or runs the job in the caller. The lanes keep their own pools, so that a stalled store cannot take the threads that feed a link.

24 spilling nodes took 588 MiB and 49 threads in one run, where 1.4 GB and 163 had been reported. But one file now uses all 16 jobs instead of a window of 64 MiB, so its peak rose
from about 200 to 240 to 330 MiB. We accept that for a bound that no longer grows with the number of files.

## Against earlier releases

The command is `benchmarks/gateway_costs.py`. The first two rows are from a busy machine. The others ran side by side on an idle one. S3 is MinIO on tmpfs.

| For each file byte | Options | Target | 0.2.0 | 23e9e9e | 0.3.0 |
|---|---|---|---|---|---|
| Disk writes: a file; a directory | `--gigabytes 1`, 8 steps; `--as-directory` | 1.7 | 1; 2 | 2.67; 3.67 | 1.69; 1.69 |
| CPU s/GB (0.2.0: two runs) | The same | 1.5; 1.3 times 0.2.0 | 2.1 to 2.2; 2.4 | 3.6 to 4.0; 4.3 to 4.6 | 2.4 to 2.5; 2.5 to 2.7 |
| S3 bytes up; down, third checkpoint | `--store s3 --gigabytes 2.7` | 1.05; 0.05 | 1; 0 | 2; 0.29 | 1.00; 0.00 |
| One file into S3, MB/s | Also `--s3-latency-ms 100 --s3-request-rate 85 --steps backlog direct backlog` | 800 | 356 to 374 (one run timed out) | 134, one run | **749 to 825**; **384 to 431** if it is also a base |
| 48 deltas of 0.1 GB at once, on tmpfs, Gbit/s | `--kind weights --nodes 48 --steps direct backlog` | 15 | 8.1 to 9.8, not deltas | Timed out | **4.6 to 6.2** |
| 4 GB, 99% frozen: last byte to visible, s. Writing it takes 1.2 to 2.3. | `--kind frozen` | 1.5 times writing it | | 4.0 to 10.4 | **3.6 to 4.1** |
