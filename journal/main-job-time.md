# Where the main job's time goes

## Questions for separate machines

1. How long does one large checkpoint take at true rates, and in which phase? No run had used more than 4 GB. The copies of 40 GB need about 120 GB, more than our one machine has free.
2. With 48 satellites and 12 stations that are all busy, does the ground keep up, and what makes the last files last?

## Method

Each node has its own virtual machine, on shared hosts, joined by user-space tunnels. The store is MinIO without parity. The scripts are in `benchmarks/fleet/`:
`configure_fleet.py --slot S --mtu 9000 --orbital-storage 24GB`, `run_host.py`, `record_usage.py`, `push_checkpoint.py` and `summarize_phases.py`.
All satellites push at time 0, from a pipe. Each then gets two consecutive passes over different stations, with 3 to 8% loss. The checkpoints are synthetic weights and optimizer state, of ratio 1.46.

**These are not the full size.** A machine has 25.5 GB of free disk, and the payload of 40 GB has 27.4. So one checkpoint has 32 GB, and those of the fleet 12 GB. No base fits.

**The limit** is an ideal sender on the same passes: the payload at rate x (1 - loss), without headers, encoding time or ground network. Each table is one run. Processors differ by up to a factor of 2 between machines.

## Before the speed work (c632f83c)

| | One satellite: 32 GB at 1,200 Mbit/s | 48 x 12 x 12: 12 GB each at 600 Mbit/s |
|---|---|---|
| Machines, with their cores | Satellite 4; 2 stations 4; gateway 8; 4 stores 2 | Satellites and stations 4; gateways 8; 48 stores 2 or 4 |
| The job, and its limit | **321 s** against 247: 1.3 times | **Unfinished at 628 s**, against 608. Six of 48 files were visible at 595 s. |
| Accepted: half; 90%; last | 141 s | 58; 112; 161 s |
| Last byte on the ground: half; 90%; last | 305 s | Only 12 got there, within 1 to 17 s of their limit. The limit is 335; 607; 608 s. |
| Last byte to visible | 16 s | 12 s for the one whose satellite heard of it. Six that were whole by 350 s still waited at 595 s. |
| A push's time: encoding; waiting for a pass; sending; waiting for the publication | 141; 4; 159; 16 s | 68; 331; 129; 92 s on average, to the end of the record |
| Satellites: cores busy; disk busy; CPU s/GB of `serve` and `push` | 37%; 9%; 9.6 | 11%; 5%; 12.0 |
| Stations | 9%; 4%; 2.2 | 24%; 18%; 4.1 |
| Gateways | 10%; 12%; 3.1 | Lost: their records exceeded the size that could be fetched |
| Stores | 19%; 5%; 6.5 | 40%; 15%; 31. The hosts withheld another 16% of their cores, and 49% of the worst one's. |
| Why the last were last | The push ended 51 s into the first pass. | Waiting for the store, and for a third pass; see below |
| Checked | The archived bytes equal the generator's. | Not checked |

With the brief's passes, the wait for one is 39 to 56 minutes without crosslinks, which dwarfs all of this ([crosslink-forwarding.md](crosslink-forwarding.md)). With crosslinks the wait is about 8 minutes, and
the three minutes of encoding 40 GB become the second largest part. Nothing of a file is sent until all of it is accepted.

### The ground collapses when the store is the bottleneck

| Seconds | Satellites send | Stations receive | The store writes |
|---|---|---|---|
| 76 to 212 | 5.8 | 5.7 | 7.8 |
| 212 to 348 | 5.4 | **10.5** | 8.7 |
| 348 to 484 | 4.0 | 5.9 | 7.7 |
| 484 to 620 | **2.1** | 2.2 | 7.9 |

Rates are in Gbit/s. The store took about 8 of the 9.7 that the plan offers, so a graceful system would be a fifth late. Instead it wrote 540 GB to make 72 GB visible.

- The passes had 10% of slack. The tunnels' packet loss took more than that from 4 of the first 12, and from 7 of 12 once the stations were copying. Such a file needs a third pass, a whole round later. Partial payloads filled the gateways, which spilled to the store.
- Each gateway then had 250 to 400 connections to the store, and a PUT of one byte took 0.04 to 6 s. The log records of whole files timed out behind the bulk.
- A slow spill counts as a dead disk, so all 12 gateways listed `disk_unwritable`. Stations then copied their data to each other, which is the 10.5 above, and were full 200 s later.

### Other finds

| Find | Cause |
|---|---|
| A push of 32 GB was refused on a disk that had room for its payload. | The optional copy for a base had taken 15 GB, and was not given up. |
| Seven of 12 simultaneous `obt archive format` commands failed, and called the store unsafe. | They shared one probe key. |
| A gateway without an archive id logged 25 warnings a second. | One for each retry of each satellite |

### Wrong guesses

- I expected 1,200 Mbit/s to fit through the tunnels, because it did for one satellite. With 120 machines, 9 of 12 passes lost 20 to 70% of their capacity. Hence 600.
- Two fleet runs were void by my own errors: the simultaneous formats, and pushes that started before their nodes listened.

## After the first speed work (f935928f)

The same fleet, on other machines, stopped at the same time. It has [the overload changes](store-overload.md), [the chunk pipeline](chunk-pipeline.md) and [the shorter tail](publication-tail.md). One run, so the machines may explain part of each difference.

| | Before | After |
|---|---|---|
| The job, against a limit of 605 s | Unfinished; 6 of 48 visible at 595 s | **Unfinished at 631 s; 14 visible** |
| Accepted: half; 90%; last | 58; 112; 161 s | 37; 59; 101 s |
| Files whose last byte reached the ground | 12 | 23; all but one within 15 s of their limit |
| Last byte to visible, for the visible ones: typical; slowest | | 37; 132 s. Five whole files waited for 160 to 430 s, and were not visible at the end. |
| A push's time: encoding; waiting for a pass; sending; waiting for the publication | 68; 331; 129; 92 s | 42; 332; 128; 53 s |
| Satellites: cores busy; disk busy; CPU s/GB of `serve` and `push` | 11%; 5%; 12.0 | 9%; 3%; 10.0 |
| Stations | 24%; 18%; 4.1 | 17%; 10%; 2.4 |
| Gateways | Lost | 13%; 12%; 4.5 |
| Stores | 40%; 15%; 31 | 32%; 9%; 22. The hosts withheld another 11%. |
| Stations receive, over what satellites send, at worst | 1.9 | 1.0 |
| A gateway's connections to the store | 250 to 400 | 13 to 122 |
| GB that the store wrote; that became visible | 540; 72 | 577; 168 |

The stations no longer copy to each other, but the job is still far from its limit. No machine of ours is busy: they wait. What stands in the way:

1. **Half of the files missed their two passes**, and a third came only after the run. The tunnels' loss caused some of that, which the limit does not count. The rest were paused for storage: a gateway here holds three
   payloads, and a file that waits for a later pass keeps its space. The run does not separate the two.
2. **Whole files wait for the store's locks.** Distributed MinIO answered parts of 14 files with "A timeout occurred while trying to lock a resource". We have not found out whether parallel parts of one key, or two gateways
   that stage one key, hold that lock. Small tests on one MinIO process do not show it.
3. **Ownership moves in mid-file.** Most of the late files have data on two gateways. One cause is `gateway_slow`, which compares links and took a congested tunnel for a sick gateway. The new owner receives and stages the file again.

The next run should answer 2 on a small cluster: one gateway and a distributed MinIO, with one part at a time against many.

## A quarter of the fleet

Question for separate machines: which of the gateway's reactions to a slow or failing distributed store waste its capacity? One machine cannot show it, because one MinIO process
never failed a part. The fleet is 12 x 3 x 3 with 16 store machines, and files of 6 GB.

With a store that keeps up (ec250933, one run), the job took **326 s against a limit of 307**. Half, 90% and all were accepted after 16, 26 and 33 s, and visible after 235, 314 and 326 s. Last byte to visible took 1.0 s, and 2.9 s at worst.
A push spent 19 s encoding, 138 s waiting for a pass, 60 s sending and 1 s waiting for its publication. The last file lost a pass to the tunnels' packet loss. No machine of ours had more than 17% of its cores busy.

With a slower store, no file became visible. [store-overload.md](store-overload.md#parts-that-fail) has the causes, which also explain items 2 and 3 above.

## With encryption, partitioned gateways and retried parts

Question for separate machines: does the fleet of 48 x 12 x 12 now finish, and what does encryption cost each machine?

One run of 67defd8a. The passes have 74 s instead of 66, which is 24% of slack, and the stores 3 cores each, so it is an easier job than the two above.

| | |
|---|---|
| The job, against a limit of 643 s | **90% were visible after 684 s, 1.07 times their limit.** 47 of 48 were after 978 s. The last byte of the last arrived after 1,173 s, and it was not yet visible when the run ended 40 s later. |
| Accepted: half; 90%; last | 38; 54; 74 s |
| Last byte on the ground: half; 90%; last | 496; 682; 1,173 s. The limit is 346; 642; 643. |
| Last byte to visible: typical; 90%; slowest of the 47 | 3; 39; 95 s |
| A push's time: encoding; waiting for a pass; sending; waiting for the publication | 40; 298; 126; 10 s |
| Satellites: cores busy; disk busy; CPU s/GB of `serve` | 9%; 3%; 8.9 |
| Stations | 19%; 12%; 2.9 |
| Gateways | 11%; 11%; 4.4 |
| Stores | 31%; 10%; 25. The hosts withheld another 13%. |
| Files that were staged again | None |
| Why the last were last | Six files did not fit their two passes, and waited a round of 592 s for a third. All passes of that size lose packets in the tunnels, on stations whose hosts withheld up to 40% of their cores. Five lacked 2 to 17%, and one about half; I did not trace that one. |
| Checked | One file equals its generator's output. Seven more comparisons did not end within my limit of 150 s. |

No machine of ours is busy, so the cost of encryption does not show beside the differences between machines. The tail is now the plan's: a file that misses its passes by 2% waits a whole round, which crosslinks or `plan schedule --follow` address.

One `gateway_slow` remained, and caused the three slowest publications. That gateway's link carried 827 Mbit/s, and a probe of 2 MiB claimed four times that for another, from a burst of 5 ms. A probe now counts as at least 20 ms; that was not run on these machines.
