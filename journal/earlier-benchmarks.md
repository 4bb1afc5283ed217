# Earlier benchmarks

These tables have not been measured again, so [the manual](../docs/benchmarks.md) omits them. The machines, defaults and notation
are those of that page: a bold figure misses its target, and a range spans three runs.

## True size

`obt lab run scenarios/true_size` sends 40 GB at 600 Mbit/s over two stations, with a cutoff and two crashes. In one run before release 0.3.0, on a busy machine with
journals and the archive on tmpfs, its efficiency was 0.965 and 7.0 MB crossed twice. The sender used under 70 MiB, and the file was visible 5.5 s after its last byte.

## Modems

`benchmarks/modem_conditions.py` on real processes, before release 0.3.0: one run each, up to eight at a time. Passes take 20 s at 300 or 600 Mbit/s,
with 5% loss and 30 ms of delay.

| Condition | Target | Emulator | Kernel's `tbf` |
|---|---|---|---|
| Queue of 5 ms | 0.95 | 0.963 | 0.966 |
| Queue of 2 ms | 0.93 | 0.939 to 0.940 | 0.961 |
| Policer of 2 ms | 0.93 | 0.949 | |
| Uplink queue of 2 ms, uplink | 0.94 | **0.939** and 0.952, in two runs | |
| No uplink: MTU 1,500; 1,400; IPv6 | | 0.892; 0.892; 0.877 | |
| `plain-ltp`: MTU 1,500; 1,400; IPv6 | | 0.957; 0.957; 0.941 | |
| Sent into an uplink that is planned at 0 | 10 kbit/s | 7.2 to 7.6 kbit/s | |
| Uplink of 9.6 kbit/s, 30 s late; 240 s at 100 Mbit/s | 0.93 | 0.957 | |
| Bit error rate of 5e-6 and no other loss, 60 s: MTU 1,500; 9,000 | No worse | 0.911; 0.913 | |
| `station_400_contacts` ([generated](#fleets)) on tmpfs, seed 1, three runs | 0.95 | Downlink **0.80 to 0.85**, uplink 0.66 to 0.76, no violation. [814 to 888 of 2,400 files](busy-stations.md#400-contacts-are-still-missed) are visible 2 s after the pass. | |
| 160 contacts of 4 Mbit/s at a station whose syncs take 200 ms, on 0.3.0 | | 0.950, as with fast syncs | |

## Other rates and losses

`build/link_sweep compact 2901` runs the link layer alone, in virtual time, with data both ways. Downlink / uplink, before release 0.3.0:

| Mbit/s | 8% loss, 40 ms, 20 s | 8% loss, 40 ms, 3 s | 30% loss, 300 ms, 20 s |
|---|---|---|---|
| 3 / 0.2 | 0.952 / 0.938 | 0.934 / 0.812 | 0.931 / 0.822 |
| 12 / 0.5 | 0.962 / 0.931 | 0.944 / 0.893 | 0.941 / 0.858 |
| 60 / 2 | 0.964 / 0.945 | 0.957 / 0.934 | 0.922 / 0.890 |
| 300 / 20 | 0.963 / 0.959 | 0.959 / 0.938 | 0.900 / 0.908 |
| 1,200 / 0.2 | 0.954 / 0.660 | 0.899 / 0.609 | 0.660 / 0.228 |

At 1,200 / 0.2 and 8% loss, feedback takes a third of the uplink. Passes of 3 s at 30% loss and 300 ms give 0.48 to 0.83 down
and 0.43 to 0.69 up, but nothing on an uplink of 0.2 Mbit/s.

## Checkpoint codecs and containers

| Codec on bf16 weights, before release 0.3.0 | Target | No base | With a base |
|---|---|---|---|
| Encoding; decoding, MB/s a core, AVX-512, busy machine | 500 | 602 to 1,007; 763 to 1,531 | **362 to 533**; 745 to 912 |
| The same with AVX2, one run | 500 | 542; 1,389 | **415**; 677 |

`benchmarks/convert_checkpoint.py` saves the same weights in other containers. These are the ratios with a base, on a second trained series:

| Weights | safetensors | `torch.save` without ZIP | npz | HDF5 | GGUF | Orbax | Lowest share; the target is 0.95 |
|---|---|---|---|---|---|---|---|
| bf16, pretraining | 1.837 | 1.836 | 1.836 | 1.843 | 1.833 | 1.836 | 0.998 |
| bf16, fine-tuning at 1e-5 | 3.065 | 3.064 | 3.050 | 3.038 | 3.021 | 3.051 | 0.986 |
| bf16, fine-tuning at 1e-6 | 5.729 | 5.724 | 5.674 | 5.704 | 5.681 | 5.652 | 0.987 |
| Converted to fp16, 1e-5 | 1.962 | 1.962 | 1.957 | 1.957 | 1.943 | 1.965 | 0.990 |
| Converted to fp32, 88% frozen | 32.0 | 31.9 | 31.9 | 32.0 | 31.9 | 31.6 | 0.987 |

Full state with weights and their master reaches 0.997 in npz, but **0.93** to 0.95 in HDF5.

## Deadlines and long queues

| Case, before release 0.3.0 | Target | Result |
|---|---|---|
| `benchmarks/random_deadlines.py`, 600 simulated plans | Every admitted deadline met | **1 of 11,759 missed** |
| `urgent_file`, simulated | Overtakes in 200 ms | Pushes: median 36 ms. Pulls: **1 of 400 takes longer**. |
| `small_file_behind_backlog`, one run | 2 s | 0.25 s |
| Bytes that stations prefetch for each one pulled, on [two simulated fleets](pulls.md) | | 1.19; **3.75** with passes of a few seconds |
| `benchmarks/queue_scaling.py`, once on a busy machine: CPU time for a transfer at 500,000 pending over that at 1,000, in the worst role | 2 | Pushes 1.9, with deadlines **2.3**, pulls **2.13**, ground requests **2.04** |
| The longest wait of another node's push meanwhile | | 3.3 s. With deadlines, on 0.3.0, 6.9 s; [17 s on an overloaded machine](queue-scaling.md#the-23-s-with-deadlines) |
| `publication_benchmark DIR 10000 4096`, small files a second, busy machine | 1,000 | **896** to 1,285 |
| The same on MinIO on tmpfs | | 335 to 392 in one stream, 1,122 to 1,287 in eight. At a round trip of 40 ms, 20 in one and 507 to 522 in 64. |
| `routing_benchmark` | 10 ms a file | 0.05 to 0.11 ms; at most 5.2 ms for 10,000 files |

## Slow syncs

With station syncs of 200 ms, `obt lab run scenarios/slow_syncs` has an efficiency of 0.967 at 1,200 Mbit/s (one run, before release 0.3.0).

## Faults

| Check | Target | Result |
|---|---|---|
| [Fleet check](../docs/testing.md) on separate machines | 100 power losses | 103 with a directory: no violation. 131 with S3: the five promises held, but **a gateway [rejected its own event cursor](fleet-checks.md#the-last-run)** once |
| `benchmarks/fleet/measure_restart.py`: a restarted station takes data, 48 restarts | 300 ms | 88 to 157 ms |
| `gateway_takeover` | 3 s | 1.01 to 1.06 s |

## Queries and start-up

These figures predate release 0.3.0.

| Command | Target | Result |
|---|---|---|
| `benchmarks/catalog_queries.py 200000 10000000`, once on tmpfs: queries at 10 million files | 200 ms | At worst 15 ms for 1,000 rows, 113 ms for 10,000 and 40 ms for `obt ls`, in 98 MiB |
| Its start-up at 200,000 files; at 10 million | 1 s | **1.37 s**; 0.59 s |
| `benchmarks/api_benchmark.py`, 100,000 transfers: `status`, `ls` and the dashboard | 200 ms | At most 93 ms |
| `store_benchmark`, once: opening an index of 2 TB | 2 s | 0.01 s |

## Fleets

These ran as real processes on one machine: `benchmarks/generate_scale_scenarios.py DIR`, then `obt lab run DIR/NAME`. The `fleet` scenarios had 8 cores.
The figures predate release 0.3.0, unless they name it.

| Scenario | Target | Result |
|---|---|---|
| `fleet_real_passes`, once, on 0.3.0: 3 to 12 Mbit/s down and 0.2 up | 0.96 down, 0.95 up | **0.959** and **0.901**. Feedback takes 7% of so slow an uplink. |
| `fleet` with checkpoint series, once, on 0.3.0 | | Downlink 0.892, uplink 0.928. Push p50 and p99 are 0.77 and 0.99 of the ideal. |
| `fleet` with random bytes, as in the rows below: downlink and uplink | Within 0.02 of single links | 0.930 to 0.935 and 0.929 to 0.930; single links 0.932 to 0.935 and 0.930 to 0.931 |
| `fleet`, push p50 and p99 over the ideal | 1.1 | 1.04 and 1.01 |
| `fleet_destroyed`, p99 over the ideal | 1.25 | 1.02 to 1.03 |
| `scaling_1024`, 1,024 x 128 x 8 | Runs | Downlink 0.924 to 0.927, uplink 0.848 to 0.849 |
| Its CPU and control bytes for each GB, over `scaling_48` | 1.5 | 1.17 to 1.28, and 0.98 to 0.99; the archive nodes' control bytes alone, 1.9 |
| `faults_1024_tcp`: 34 kills, 16 partitions of 12 s; one run, on 0.3.0 | As `faults_1024_compact`: 0.865, 0.744 and 11.9 s | Downlink 0.858, uplink 0.752, last byte to visible 11.3 s at p99 |
| `station_100_contacts` | Served | Downlink 0.959, uplink 0.910, in 231 MiB (one run). |
| `benchmarks/idle_fleet.py`, once: median orbital node, station and archive node | 0.3% of a core | 0.04, 0.01 and 0.11% |
| Their memory, with a directory as the archive | 40 MiB | 14 and 14 MiB; an archive node with 1,024 satellites takes **42** ([method](fleet-scale.md)) |
| An archive node of 48 x 12 x 3 with `--s3`, fresh and after 960 files | 40 MiB | 21 and 27 MiB over HTTP, 24 and 30 MiB over HTTPS |

## A five-day archive outage

`outage_benchmark` simulates seven days of 48 x 12 x 3 with all archive nodes down for five, at 1/100 of the rates and 1/40,000 of the sizes.
It takes about an hour and up to 20 GB. All 4,240 transfers became visible. A station's heap grew from 0.7 to 2.6 MiB, and was back at 0.8 a day after the outage.

## Separate machines

Machines of 4 and 8 cores were joined by tunnels of about 3 Gbit/s, with UDP ground links and round trips of 80 to 120 ms.
These figures predate release 0.3.0. [The journal](archive-scale.md) has the commands.

48 x 12 with four gateways on MinIO, and with the busiest station and gateway destroyed, carries 3.58 to 3.80 Gbit/s and
drains. The target is 2.84.

| Gateways | Gbit/s, a local directory each | Of linear (target 80%) | Gbit/s, one MinIO store | Of linear |
|---|---|---|---|---|
| 1 | 2.12 to 2.67 | | 2.09 to 2.42 | |
| 2 | 4.42 to 5.05 | 89% | 3.88 to 4.45 | 86% |
| 4 | 9.88 to 10.26 | 94% | 8.14 to 9.06 | 89% |
| 8 | 18.9 to 20.3 | 91% | 16.0 to 16.9 | 85% |

These are capacities: 128 orbital nodes overloaded every gateway, and each gateway's tunnel was the limit.
By extrapolation, not measurement, 31 Gbit/s needs about 17 such gateways on S3, or six without tunnels.

## Restores

```sh
benchmarks/restore_ratios.py FIRST SECOND THIRD [--binary OLD_OBT]
benchmarks/restore_planning.py --seed N [--binary OLD_OBT]
```

The checkpoints are of a 7 M parameter model in fine-tuning, 1,000 steps apart.

| Transfer | bf16 weights | Full state |
|---|---|---|
| First push; second push | 1.533; 3.065 | 1.497; 1.582 |
| First restore, requested in orbit or on the ground | 1.533 | 1.497 |
| Second restore, likewise | 3.065 | 1.582 |
| Rollback to the node's previous push | 3.062 | 1.609 |
| First push after a restore | 3.228 | 1.587 |

Encoding a restore of 1.55 GB takes the gateway 7.1 CPU seconds with a directory and 8.8 to 9.0 with MinIO, and at most 280 MiB. It took 5.9 to 7.5 s and
13.8 to 16.9 s on a machine with three times more threads than cores.

40 GB of full state, a payload of 27.6 GB, reaches one node of the sun-synchronous 4 x 12 fleet in 10.8 to 11.8 hours after a replan with a deadline of 12.
Without the deadline, it takes 14.5 to 15.9. These times are computed from the plans, with 10% of the passes failing. The other nodes lose
0.2 of their 50 GB of uplink a day, and their mean wait of 40 minutes grows by 4 to 13 s.

## Routing and queues

These are from `obt lab simulate scenarios/NAME`, with seeds 1 to 3.

| Scenario | Target | Result |
|---|---|---|
| `stale_plan`: share of bytes that cross twice | 0.005 | 0.002 to 0.003 |
| `stale_plan_long_passes`: the same | 0.005 | **0.051**, resent while the link would be idle |
| `cut_off_station` | No stream blocks | 240 of 240 visible, p99 wait 7.1 to 7.5 s. A third of the bytes cross twice. |
| `archive_outage`, `outage_uneven_backhauls` | No refusal | None. Efficiency is 0.93, and 0.66 with the thin backhaul. |
| `shared_backhaul_pulls`: uplink | | 0.954 to 0.955 |
| `prefetch_for_absent_node`: uplink | 0.955 | **0.950 to 0.952** |
| `pull_overload`: uplink; downlink | | 0.924 to 0.929; 0.963 to 0.964 |
| `checkpoint_among_jobs`: the checkpoint's wait | 52 s | 30 to 31 s |
| `small_files`: efficiency | | 0.947 to 0.949 |

## One link, with CPU time and memory

These figures predate release 0.3.0. Each scenario ran twice on an idle machine. HDTN 2.0.0, which neither encrypts nor syncs, ran through `obt lab link` with the same windows. Its
machine was loaded, which adds about 40% to CPU time.

| Case | Target | HDTN | `obt` |
|---|---|---|---|
| `steady`: efficiency at 1,200 Mbit/s and 5% loss | 0.962 | 0.961 to 0.962 | 0.966 to 0.967 |
| `steady`: feedback's share of the uplink | 0.5% | 2.5 to 2.8% | 0.38 to 0.39% |
| `duplex`: downlink; uplink | 0.955; 0.95 | | 0.966 to 0.967; 0.958 to 0.959 |
| `two_stations` | 0.94 | 0.910 to 0.916 | 0.948 to 0.949 |
| `two_stations`: MB that crossed twice | 10 | 9.5 to 13.0 | 0 |
| `two_stations`: last byte to visible, s | 1 | | **1.1 to 1.9** |
| `link_faster_than_plan` | 0.955 | 0.481 | 0.965 |
| `link_slower_than_plan` | 0.955 | 0.917 to 0.928 | 0.967 |
| `dead_uplink` | 0.88 | | 0.900 to 0.901 |
| Start-up in a planned contact, p99, ms | 100 | | 1 to 24 |
| Sender, CPU s/GB | 2.5, and 17% below 0.2.0's 1.99 to 2.28 | 6.9 to 7.6 | **2.33 to 2.47** |
| Station, CPU s/GB | 2.5 | 5.5 to 5.9 | 2.00 to 2.10 |
| Peak memory of the sender; the station, MiB | 128; none | 245 to 248; 65 to 68 | 102 to 109; 108 to 113 |

With all six scenarios on one disk at once, `steady` had 0.59 and 0.87.

## Contact time of checkpoints

`benchmarks/checkpoint_series.py BASE CHECKPOINT --mbps 20`. The [checkpoints](checkpoint-compression.md#data) are of trained models with 7 M parameters, 1,000 steps apart. Contact time is over two stations
with 5% loss. Uncompressed, the weights (14 MB at 20 Mbit/s) take 6.1 to 6.3 s. The full state, enlarged to 3.5 GB by `benchmarks/enlarge_checkpoint.py`, takes
25.5 to 27.8 s at 1,200 Mbit/s.

| Checkpoint, before release 0.3.0 | Target ratio | Ratio | Contact time, s |
|---|---|---|---|
| bf16 weights, no base | 1.52 | 1.535 | 4.1 |
| Pretraining | 1.81 | 1.870 | 3.4 to 3.5 |
| Fine-tuning at 1e-5 | 2.70 | 3.03 | 2.1 to 2.2 |
| Fine-tuning at 1e-6 | 4.35 | 5.10 | 1.3 to 1.4 |
| 88% frozen | 15.5 | 16.2 | 0.46 to 0.57 |
| LoRA | 140 | 147 | 0.21 to 0.27 |
| Full state, no base | 1.43 | 1.452 | 17.7 to 19.0 |
| Full state in pretraining, [while it has a base](../docs/compression.md#when-a-stream-has-no-base) | 1.47 | 1.489 | 17.4 to 17.6 |

## Prose shards on 0.3.0

| Case | Target | Result |
|---|---|---|
| `put` on 4 cores, MB/s | 82 to 91 | **66 to 90** |
| `put` on 16 cores, MB/s | 275 to 321 | **230 to 267** |
| A 20 kB `put` beside those, s | 0.2 | 0.03 to 0.05 |
| `pull`: recompression on 4; 16 cores, MB/s | | 9.1 to 10.6; 37 to 42 |
| `pull`: request to visible on 4 cores, at 400 Mbit/s, MB/s | 18 | 20.2 to 22.2 |
| `backhaul`: bytes for each distinct byte that 24 nodes pull, one run | 1.2 | 1.01 |

## A scheduled fleet on real processes

`benchmarks/planned_fleet.py DIRECTORY --seed N` runs the sun-synchronous fleet as 63 processes, 100 times faster than true time and at a
twentieth of the rates. Over five seeds, before release 0.3.0, the mean wait was 77 to 88 first come and 38 to 47 scheduled. The ratio was 0.51 overall and **0.57** at worst (0.55).

## Ground links

`sudo benchmarks/ground_links.py` sends through the kernel's `tbf`, at 100 Mbit/s with a round trip of 20 ms unless stated. The hosts default to
CUBIC. The figures are Mbit/s in one run, or the range of three. Parentheses hold one competing CUBIC flow.

| Condition | `tcp` | `tcp` if the kernel refuses BBR | `compact`, before release 0.3.0 |
|---|---|---|---|
| Alone | 96 | | 95 to 96 |
| Shared, queue of 10 ms | 61 (35) | | 93 to 94 (2) |
| Shared, 30 ms | 69 (27) | | 85 to 86 (11 to 12) |
| Shared, 100 ms | 38 (58) | | 64 to 65 (30 to 31) |
| Shared, 30 ms, with 0.1% loss | 85 (10) | 22 (23) | |
| 0.1% loss | 95 | 24 | 96 to 97 |
| 1% loss | 95 | 6 | 96 to 97 |
| 50 Mbit/s at 150 ms and 0.1% loss (target: 40) | 46 | 4.8 | 48 |
| 50 Mbit/s at 600 ms and 1% loss (target: 40) | 43; 14 in the first 20 s | 0.4 | 47 |
| Round trip of 200 ms | 96 | | 95 to 96 |
| A NAT that forgets its connections every 4 s | 91 | | 0 |

## A file of 1 TB

In one run with a file of zeros, the peak memory was 128 MiB on the satellite, 107 on the station and 353 on the gateway.
