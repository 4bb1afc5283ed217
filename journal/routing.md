# Routing, send order and admission

Latencies and efficiencies here are from `obt lab simulate`, one run each.

## One delivery curve, not one route search per file

The schedule is recomputed several times a second, with up to 10,000 files, and must take under 10 ms. A search per file,
as in classic contact graph routing, was rejected without being built: it multiplies the work by the number of files,
and admission has to try several orders. A node sends one queue on all open contacts, so the arrival time of byte *n*
does not depend on which file it belongs to. Routes are booked once; an ETA is a look-up, a deadline is a queue offset,
and admission is two linear sweeps in deadline order.

`build/routing_benchmark`: seven days of 48 x 12 (58,454 rows), every file with a deadline, CPU time on a shared machine.

| Files | Queue | Median | Maximum |
|---|---|---|---|
| 1 | 40 GB | 0.10 ms | 0.23 ms |
| 100 | more than the plan carries | 1.32 ms | 1.62 ms |
| 10,000 | 400 GB | 3.25 ms | 4.49 ms |
| 10,000 | more than the plan carries | 5.21 ms | 7.40 ms |

## Fair shares: finish tags, not start tags

The first guess was start-time fair queueing without preemption, because it stays closest to the first-in first-out
ideal sender. But a large file then blocks another stream's small files for whole passes. Ordering by finish tag lets them
overtake it up to their share. The two differ only in the sort key and in the virtual time (`routing/fair_queue.cpp`).

| Push latency, p50 / p99 | Start tags | Finish tags | Ideal first-in first-out |
|---|---|---|---|
| `small_files` | 13.0 / 23.0 s | 7.3 / 15.5 s | 11.8 / 17.8 s |
| 60 files of 1 kB to 2.5 MB among checkpoints, 12 Mbit/s | 4.1 / 9.4 s | 1.6 / 10.0 s | 3.1 / 8.5 s |

The largest files pay a little. The two builds also differed in link code, so the gain is not perfectly isolated. A
generated fleet has one push stream per node, where both orders are the same; 16 x 6 gives 25.1 / 60.0 s against the
ideal 22.6 / 59.7 s.

## Admission margins

Sixteen random accurate plans (3 to 8 Mbit/s down, 0.2 to 4 up, 3 to 8% loss, bursts) with 960 deadlines under `refuse`:

| Conservative estimate | Admitted | Missed |
|---|---|---|
| 8% loss, 7% headers, 0.5 s a pass | 510 | 7 |
| Also 50 kbit/s of feedback, 32 KiB a pass, and no credit for the first 1.5 s of an overrun | 495 | 1 |

Two of the seven were admitted just after a pass had ended, while the link still appeared open. Four were pulls at
0.2 Mbit/s, where one segment takes 0.7 s.

Forty plans (2,400 deadlines) then showed 6 misses among 1,229 accepted. Counting no rate probe as capacity, and admitting a
pull only once its predecessors' sizes are known, together left 2. One was a dip of the pacing rate at the start of a pass,
which ended an admission for 250 ms while a new file took its capacity; the expected estimate now ignores the first 2 s.
The other is a pull at 0.2 Mbit/s that stayed queued and was never admitted.

A later run missed one push by 73 ms, so the allowance from last byte to visible went from 0.75 to 0.9 s. On forty fresh
plans, 1 of 1,189 accepted deadlines is still missed: a push at 8% loss whose feedback shares a full 0.2 Mbit/s uplink.

Its cause was the scheduler. On that uplink about 0.7 s of sent data is unacknowledged, and counted as unsent. The expected
estimate then ended the admission, the file lost its position, and the forecast came true. `benchmarks/random_deadlines.py`:

| Version | Seeds | Accepted | Missed |
|---|---|---|---|
| Before | 40 to 159 | 2,438 | 3, by 1.5 to 11 s |
| Bytes in flight do not count against an admitted deadline | 40 to 159 | 2,451 | 0 |
| The same | 1001 to 1200 | 4,156 | 5 pulls |
| A pull is judged before its size is known, and needs 32 KiB of slack | 1001 to 1200 | 3,961 | 1 |

Four of the five pulls had never been admitted: their sizes did not arrive before the plan's last pass ended, and they stayed
queued without a verdict. The last two changes were measured only together, and link changes landed in between. The remaining
miss, by 0.28 s, is a push whose lost packets took 2.1 s to repair, with bursts of loss on a 0.2 Mbit/s uplink. Fresh
seeds 2001 to 2200 gave 1 miss in 3,938, on the same kind of link: a push that was sent 0.8 s before its pass ended needed the next.

## Withholding from a thin backhaul

`thin_backhaul` has three files, a 2 Mbit/s backhaul first and a fast station 2 s later.

| Rule | Push latency, p50 / maximum |
|---|---|
| Withhold when the other stations complete the whole queue sooner; 0.3 s reaction time | 26.7 / 26.7 s |
| Withhold when the sum of latencies falls; 0.5 s reaction time | 16.0 / 22.6 s |

The first rule minimizes the last arrival, but the bytes in the slow station belong to the first file, so every file of the
stream waits for them. Withholding is off while the archive is unreachable; otherwise each station would look slower than
the next, and orbital storage would fill.

## The receive rate is not the uplink's capacity

The scheduler first took the link's receive rate as the uplink rate, which is near zero on an idle link. It now counts only
after a second of backlog. This was found by reading; it changed the refusals in `deadlines` from 11 to 12.

## The remaining missed deadline

Of 11,759 deadlines admitted on 600 random plans, one is missed (plan 168). The file's first transmission ended 0.48 s before
the end of its pass, with loss in bursts of five packets, and one fragment's repair did not fit. The margin is 0.43 s at that rate.
No finite margin excludes this, so it was not tuned to that seed.

## Starvation under overload

A 20 MB file never finished while 1 MB jobs, each in a new stream, arrived at 1.5 times the capacity. The first guess was a
wrong virtual time. But exact equal shares starve it too: the number of busy streams grows linearly, so each one's bytes grow
with the logarithm of the time, and 20 MB would take months.

| Rule, beside exact virtual time | Result |
|---|---|
| Advance the virtual time by the bytes that overtake the oldest file | It also passes the tags of other waiting files. A small file at a station then waited 9.1 s. |
| **Move only the oldest file ahead, once it has been overtaken by its own size** | The small file waits 0.2 s. |

The 20 MB file is now visible at 43 s; half of the link would take about 30 s. In `checkpoint_among_jobs` the checkpoint is
visible at 29 s, and the jobs pay for it: 61 instead of 78 finish.

## Fair shares at stations

Stations forwarded the oldest file first, so a 20 kB file waited 50 s behind checkpoints in `small_file_behind_backlog`. With the
same `FairQueue`, keyed by node and stream, it takes 0.2 s, and the median of all files falls from 42.5 to 34.3 s.

Shares by stream let one node take the backhaul with thousands of streams. A second level of queueing would fix that exactly.
Hashing a long queue's streams into 16 shares takes three lines, and bounds the state too.
