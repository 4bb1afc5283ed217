# What a change of source costs on a shared pass

## The problem

After [crosslink-shares.md](crosslink-shares.md), the simulated waits were 8.0, 10.9 and 12.1 minutes against targets of 8, 8 and 12, and six of the random fleets 101 to 132
got less than 90% of the ideal sender's gain. We printed every circuit's share and rate, and every link's estimate, five times a second, and counted each kind of symbol.

| Finding | Evidence | Change |
|---|---|---|
| Repair symbols fed on overflow. An idle contact took them to be free, and sized them for a loss that was mostly the shared queue's. | 6.4% of all symbols. In fleet 111, three sources without a share sent them for 5 s into a pass of 10 Mbit/s. | They assume at most 12% loss, and a contact without a share adds a margin of 1 standard deviation instead of 3.5. |
| A source that lost its share had taken up to 200 ms of fragments. | It then needed 0.8 s for them, and its file waited. | Fragments of 25 ms, finished at 80% of the rate instead of 25%. |
| A new push claimed a pass 100 ms late. | The claim was computed before the push's commit, and again only at the next poll. | The commit triggers it. A push of 100 kB takes 0.20 s instead of 0.34, with the other changes. |
| The holder never found the capacity of a slow pass. | It took 80% of the traffic, which several sources kept high: 26 Mbit/s after 4 s on a pass of 8. | It uses the loss of its own packets, over several periods. A contact without a share slows down by its loss. |
| Relays copied each datagram byte by byte. | 8% of a simulation's CPU time was one `std::ranges::copy`. | `std::copy_n` |

## Each change

`benchmarks/crosslink_stress.py --simulate`. The excess is the geometric mean of the wait minus the ideal wait. Each row adds to the one above it.

| Fleets 101 to 132 | Mean part of the gain | Excess, s | Efficiency |
|---|---|---|---|
| Before | 0.938 | 1.35 | 0.673 |
| The claim at the commit | 0.939 | 1.32 | 0.675 |
| No repair symbols without a share | 0.946 | 1.26 | 0.671 |
| Fragments of 25 ms | 0.947 | 1.20 | 0.682 |
| A few repair symbols instead of none | 0.951 | 1.11 | 0.698 |
| 80% of the rate without a share | 0.946 | 1.13 | 0.712 |
| The holder's estimate from loss | 0.942 | 1.17 | 0.709 |

The last two rows lose here, and were chosen on fleets 1 to 40 and on single cases. One file that misses the end of a pass waits 10 to 30 s for the next, so 32 fleets resolve the mean only to about 0.005.

| Fleets 1 to 40 | Mean part of the gain | Excess, s |
|---|---|---|
| Before | 0.944 | 1.61 |
| The first four changes | 0.950 | 1.41 |
| With 50%; 80%; 100% of the rate without a share | 0.951; 0.952; 0.953 | 1.35; 1.32; 1.31 |
| With 80%, and the holder's estimate | 0.953 | 1.30 |

With four sources on a pass at a quarter of its plan, that estimate cut the mean wait from 9.8 to 8.5 s (ideal: 6.7), and the efficiency from 0.90 to 0.88 (before all changes: 10.4 s and 0.79).

| Fleets 201 to 264, not used for tuning | Mean | Median | Lowest | Below 0.9 | Excess, s | Efficiency |
|---|---|---|---|---|---|---|
| Before | 0.949 | 0.965 | 0.75 | 9 | 1.28 | 0.676 |
| Without the holder's estimate | 0.955 | 0.970 | 0.78 | 7 | 1.09 | 0.721 |
| Now | 0.957 | 0.969 | 0.82 | 6 | 1.06 | 0.720 |

## What did not help

| Guess | Result |
|---|---|
| The limit of 24 hops causes the gap in dawn-dusk, whose ring has 48 nodes. | With 47 hops, the claim at the commit and no repair symbols without a share, the wait fell from 10.9 to only 10.5 minutes. In its worst overload, 47 hops gave 20.5 and the variants with 24 gave 18.0 to 19.2. |
| Each crosslink should repair its own loss (`experiments/hop-repair/`). | Fleets 1 to 40: 0.954 against 0.952. The nine with 3% loss: 0.936 against 0.930. A receiver that also waits for the late datagrams: 0.952 and 0.938. That does not pay for a copy of every datagram in each relay. |
| A rate limit of 104% of the share, fragments of 12 ms, a claim that ends 60 ms earlier or later, a smaller margin with a share, a floor under longer queues, a tail at the contact's highest share | Each changed the excess by -1% to +6%. |

## What stands in the way

**Passes of 3 s.** In dawn-dusk's worst overload, 8% of the new symbols never became custody, repair symbols took 3%, and headers 3.7%. A pass starts about 0.1 s late for a distant source, and loses its last round trip.
When the primary subflow's pass ends, the source's other subflows to that station close too, and lose theirs. Moving the primary subflow to a surviving circuit might recover 5%, by our estimate; it was not built.
The benchmark's compression of time makes all of these 100 times as costly as in orbit. At 25 times true speed and a quarter of the rates, dawn-dusk waits 8.5 minutes instead of 10.1. The fluid model within 24 hops gives 7.3.

**The ideal sender is not reachable in some fleets.** It ignores pauses: in fleet 127, the holder is paused for a whole pass. It has no headers, and no loss after the bottleneck, which costs 5 to 20% where crosslinks are slow and lossy (13, 34, 109).
In others it finishes a file just before a pass ends (2, 117, 123). We did not change the measure.

## Results

One run each, with seed 101. The real processes ran on an otherwise idle machine of 32 cores, all three fleets at once: 189 processes, and a load of 19 at the end.

| Mean wait in minutes | Sun-synchronous | Dawn-dusk | Walker |
|---|---|---|---|
| Target | 8 | 8 | 12 |
| Simulated: before; now | 8.0; 7.5 | 10.9; **10.1** | 12.1; 11.7 |
| Real processes | 7.8 | **12.4** | 11.97 |
| Simulated with `--ring-price 0.1`: before; now | 7.8; 7.2 | 14.4; 10.9 | 10.9; 10.4 |

Real dawn-dusk had an efficiency of 0.735 against 0.787 simulated. Its routes have up to 24 relays, each of which adds a wake-up and up to 1 ms; we did not confirm that as the cause.
`crosslink_shared_pass` gave 0.951 to 0.953 in three real runs. A killed or paused relay delays the push by 0.49 s in the simulator, with no duplicate byte, and dead crosslinks change the wait by a factor of 1.000.
