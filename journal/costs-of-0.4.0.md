# What the fixes of 0.4.0 cost

```sh
make .cache/old-release/4569abc
make compare OLD_BINARY=.cache/old-release/4569abc
```

These are medians and ranges of three alternating runs of all that command's paths, with 4569abc and 58f803c, a build shortly before 0.4.0. The machine was an idle
AMD EPYC guest with 32 cores and no AVX-512. Two orbital nodes, a station and a gateway with a directory store shared one ext4 disk.
Links had 2,400 Mbit/s down, 600 up, 5% loss and 30 ms of delay; "Pass" is 6 s at 600 and 20. The checkpoint and its delta are 250 MB of synthetic bf16 weights,
the directory has 5,000 files of up to 4 kB, the text has 4 million synthetic words, and files named by size are random. "CPU s" sums all nodes and the client.

The table has every cost above 7% whose ranges do not overlap, and the main other paths. ~ marks overlapping ranges.

| Path | 0.3.0 | 0.4.0 | Change |
|---|---|---|---|
| `push` 4 kB, s to visible | 0.128 (0.127 to 0.132) | 0.302 (0.132 to 0.303) | +137% ~ |
| `put` 4 kB, s | 0.0280 (0.0248 to 0.0327) | 0.0528 (0.0311 to 0.0575) | +88% ~ |
| `push` delta, s to visible | 0.671 (0.641 to 0.938) | 1.26 (1.14 to 1.26) | +87% |
| Push of 2,000 small files, CPU s | 5.42 (4.67 to 5.65) | 9.03 (8.80 to 9.62) | +67% |
| Push of 2,000 small files, s to visible | 1.60 (1.38 to 1.61) | 2.42 (2.30 to 2.74) | +51% |
| `push` directory, s to reply | 0.164 (0.138 to 0.166) | 0.237 (0.212 to 0.254) | +44% |
| `push` directory, s to visible | 0.859 (0.791 to 0.868) | 1.17 (1.15 to 1.44) | +37% |
| `push` directory, CPU s | 0.805 (0.786 to 0.820) | 1.09 (1.06 to 1.25) | +36% |
| Idle station, % of a core | 0.0278 (0.0165 to 0.0296) | 0.0374 (0.0299 to 0.0429) | +34% |
| `push` checkpoint, s to visible | 1.24 (1.21 to 1.26) | 1.66 (1.65 to 1.70) | +34% |
| `plan passes`, s | 0.0458 (0.0447 to 0.0488) | 0.0611 (0.0512 to 0.0650) | +33% |
| `push` delta, s to reply | 0.224 (0.223 to 0.251) | 0.281 (0.229 to 0.308) | +25% ~ |
| `push` delta, CPU s | 2.38 (2.35 to 2.58) | 2.78 (2.72 to 2.81) | +17% |
| `push` checkpoint, CPU s | 3.46 (3.26 to 3.59) | 3.71 (3.66 to 3.87) | +7% |
| `put` 50 MB, s | 0.126 (0.124 to 0.168) | 0.135 (0.128 to 0.153) | +7% ~ |
| Pass, orbital CPU s/GB | 4.39 (3.90 to 4.55) | 4.61 (4.17 to 4.66) | +5% ~ |
| Peak memory, gateway MiB | 273 (271 to 274) | 280 (279 to 286) | +3% |
| Restore of the checkpoint, s to visible | 2.99 (2.99 to 3.00) | 3.07 (3.04 to 3.11) | +3% |
| Pass, station CPU s/GB | 4.86 (4.09 to 5.22) | 4.95 (4.58 to 5.03) | +2% ~ |
| `plan schedule`, s | 2.46 (2.44 to 2.54) | 2.48 (2.45 to 2.60) | +1% ~ |
| Pass, gateway CPU s/GB | 2.63 (2.21 to 2.69) | 2.65 (2.51 to 2.74) | +1% ~ |
| `push` 1 GB, s to visible | 4.90 (4.88 to 4.90) | 4.93 (4.84 to 4.94) | +1% ~ |
| Pass, downlink efficiency | 0.964 (0.964 to 0.965) | 0.965 (0.965 to 0.966) | 0% ~ |
| Pass, uplink efficiency | 0.947 (0.947 to 0.949) | 0.946 (0.945 to 0.946) | 0% |
| `pull` 50 MB, s to visible | 0.920 (0.912 to 0.944) | 0.913 (0.904 to 0.914) | -1% ~ |
| `get` 1 GB, s | 2.18 (2.18 to 2.22) | 2.16 (2.15 to 2.17) | -1% |

Payload sizes are unchanged. A checkpoint becomes visible 0.42 s later, and a delta 0.59 s. The probable cause is that a directory store now
[copies its base](../docs/archive.md), where 0.3.0 made a hard link. It also reads back small files and directory members.
No cost was profiled, and S3 was not measured. At 4236abe, three more passes had an efficiency of 0.966 down and 0.945 to 0.947 up.

The command's `transfers` and `link` groups, which are all rows but `plan` and the idle station, were repeated at ffc5b28 on such a machine.
Five runs alternated with 4751058, 46 commits earlier; 0.3.0 was not run. Payload sizes were equal, and the two commits' ranges overlap for every path.
The ranges at ffc5b28 also overlap the 0.4.0 column, except for `get`. The 4 kB push never took the table's 0.3 s, and the small files may cost more CPU than at 4751058:

| Path | 4751058 | ffc5b28 |
|---|---|---|
| `push` 4 kB, s to visible | 0.128 (0.126 to 0.138) | 0.129 (0.126 to 0.139) |
| Push of 2,000 small files, CPU s | 7.65 (5.80 to 8.71) | 9.16 (6.96 to 9.42) |
| `get` 1 GB, s | 2.29 (2.25 to 2.47) | 2.40 (2.29 to 2.70) |

In three runs of [`steady`](../docs/benchmarks.md#one-link) each, both commits had an efficiency of 0.9674 to 0.9675. At ffc5b28, feedback took 0.42% of the uplink,
the sender 3.3 to 3.7 CPU s/GB and the station 3.7 to 4.2. These costs exceed the older figures below, as they do at 4751058.
