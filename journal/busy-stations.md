# Stations with slow disks or many contacts

## Problem

A contended disk left 0.36 of a pass, and 400 contacts at one station reached 0.56 to 0.81 ([link-threads.md](link-threads.md)).

A profile of an overloaded station showed it rejecting fragments for lack of memory while its write threads were 1% busy. The
writer advanced by at most 32 files and 24 syncs for each iteration of the loop, and synced the directory once for each new file.

## What changed

| Was | Is |
|---|---|
| Two syncs for each payload | One `syncfs` once 33 payloads wait. Fewer keep their own syncs, because `syncfs` also waits for other processes' data. |
| A directory sync for each new payload; 8 files in a batch | One for the batch; 64 files |
| A write for nearly each fragment | Beyond 24 files, a push's fragments accumulate for 0.5 ms for each further file, up to 200 ms or 64 MiB |
| Batches of 12 MiB | Up to 60 MiB, in proportion to the write latency above 80 ms |
| 150 ms of read-ahead, on 4 threads | Twice the read latency if that is more, up to 600 ms or 96 MiB, on 16 threads |
| Each credit and each signal visited every peer | A list by activity, and a queue by time |

Latency is a maximum with a half-life of 10 s. More parallel writes were not tried: one file's writes are serial in the kernel.

## Results

These were made together, and have no figures of their own. The scenario is `station_100_contacts` with 160 contacts of 4 Mbit/s for 10 s,
on tmpfs and a loaded machine, in three pairs of runs. The last row is one pair.

| | Before | After |
|---|---|---|
| Station's engine thread, CPU s | 2.63, 3.37, 3.45 | 2.14, 2.82, 2.74 |
| Gateway's | 1.39, 1.80, 1.80 | 1.11, 1.46, 1.46 |
| Downlink | 0.949 to 0.950 | 0.949 to 0.950 |
| Uplink | 0.69, 0.74, 0.81 | 0.60, 0.71, 0.73 |
| Station's peak MiB | 316, 253, 268 | 479, 325, 298 |
| Downlink and uplink with `sync_delay_ms = 200` | 0.31 and 0 | 0.95 and 0.67 |

The memory is the price of accumulating, and is accepted for a fifth less engine time. The uplink's loss was not expected. A station
sends a pull's fragments only once they are durable, so they no longer accumulate. Only a unit test covers that correction.

The first version counted open files only after a batch was written. Four batches of 64 then exceeded the limit, which an existing test found.

`steady` beside eight `dd conv=fsync` loops on the same disk had 0.967, in one run. 23e9e9e had 0, but it ran first and its push may not
have ended before the pass, so this is no fair comparison.

## 400 contacts are still missed

One pair of runs on 32 cores gave 0.48 down and 0.57 up, against 0.68 and 0.65 for 23e9e9e. The new one ran first, was profiled, and lost
15% of the CPU to the host. The station's engine, the gateway's engine and a third thread, probably the lab's, were each 100% busy.
A sharded engine, and a measurement with the orbital nodes on other machines, remain to be done.

That pair's downlink loss did not reproduce. 23e9e9e and 8697450, each built by `make`, ran alternately without warm-up on an otherwise idle
32-core guest: `obt lab run DIR/station_400_contacts --json --seed 1 --output /dev/shm/OUT`, each with its own lab. In the order of the runs:

| | 23e9e9e | 8697450 |
|---|---|---|
| Downlink | 0.648, 0.857, 0.783 | 0.852, 0.804, 0.833 |
| Uplink | 0.714, 0.801, 0.720 | 0.763, 0.657, 0.713 |
| Violations; emulator overruns | 0; 0 | 0; 0 |
| Time that the guest's CPUs waited for the host, s | 93, 1, 43 | 4, 62, 38 |
| GB visible at the end of the pass | 4.3, 4.8, 3.9 | 3.0, 2.8, 2.7 |
| Transfers visible 2 s later, of 2,400 | 934, 1,077, 991 | 888, 837, 814 |
| Station's peak GB | 1.69, 1.60, 1.75 | 2.05, 2.15, 2.07 |

Both efficiencies fall as the wait for the host grows, and their ranges overlap. Other medians are worse, with no overlap: 35% fewer bytes
are visible at the end of the pass, 16% fewer transfers 2 s later, and the station uses 23% more memory. The cause was not investigated.
