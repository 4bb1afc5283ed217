# A degraded machine must cost no more than a dead one

## Problem

In `scenarios/cut_off_station`, every third pass is over a station that has lost its backhaul. It took data and signalled
custody, and each pass over it restarted the repair timeout. None of 240 files became visible. With that station dead, all
did. Slow links and disks have the same shape: the machine answers, so nothing routes around it.

The opposite target remains. In `stale_plan` a station is cut off for 22 s, and at most 0.5% of the bytes may cross twice.
Until a partition ends, nothing tells it from a permanent one.

## Stations

Only the last option was built. The others were rejected by the reasoning in this table.

| Option | Objection |
|---|---|
| A station without a gateway refuses data | It cannot tell its own partition from an outage of the archive, in which it must take data. A short partition wastes a pass. |
| Count the timeout from the gateway's last contact | Files still wait 30 s plus ten times the link time, and acknowledged data crosses twice. A slow station is never silent. |
| Send everything again at the next pass | `stale_plan` would resend whole passes a few seconds before its partition ends. |
| Give a cut-off station the end of the queue | It helps only under a backlog, and not with what was sent before the cut was noticed. |
| Provisional signals, and a wait in proportion to the file's age | Chosen. |

The station does not diagnose anything. It measures how fast other ground nodes acknowledge its backlog, and while it has
one, its signals are provisional and state the expected delay. One rule thus covers a cut, a one-way link, a slow link and a
slow gateway, even before a fault is noticed. The orbital node may then spend 15% of a file's age on waiting,
out of the 25% that the target allows.

| `cut_off_station` | Visible of 240 | p99 wait |
|---|---|---|
| Before, simulated | 0 | The whole run |
| Now, simulated | 240 | 7.18 s |
| Station dead, simulated | 240 | 6.54 s |
| Now, real processes | 240 | 7.19 s |
| Station dead, real processes | 240 | 6.54 s |

One run each. The cost is that the third of the bytes which went to the cut-off station crosses twice. `stale_plan` still
meets its limit, and `archive_outage` resends nothing.

**A wrong guess:** that a signal without a forwarding delay shows a healthy station. One whose syncs take seconds sends such
signals late, about earlier data, and each one postponed the bypass: p99 was 19.3 s against 14.7 s. Ranges that were never
signalled are now overdue from the end of their pass.

**Another:** that a station which forwards promptly (an acknowledgment within 200 ms, a backlog under 1 s) can acknowledge at
once. In one of 40 seeds its link then became slow without falling silent, and 138 kB held a stream for 104 s against 8.8 s.
Acknowledged ranges may not cross twice, so any backlog is now provisional. After that change the real run had a p99 of 7.23 s.

**A third:** that a faster path is always worth a resend. In 42 simulated fleets with healthy backhauls, of which at least one is
slower than the downlink, 23e9e9e repaired nothing. The bypass resent up to 20%, and 37% after an outage of the archive; a busy
link then left 5 of 23 files undelivered. A slow link that has always been slow cannot be told from a thin one by measurement, so
the station's signal now also states the delay that its `backhaul_mbps` explains.

| Rule | Most resent, no fault | After an outage |
|---|---|---|
| No bypass within twice that delay (chosen; 42 fleets) | 0 | 0 |
| No `backhaul_mbps`, the first rule (15 of the fleets) | 24% | 38% |
| The same, but the resend counts as behind all unsent data (chosen) | 5% | 21% |
| The same, but behind at most twice its size | 5% | 25% |

A station without `backhaul_mbps` now also declares the backlog of an outage as nominal, which removes the last column in
`ArchiveOutageCausesNoResendAroundAnUnconfiguredThinBackhaul`. The 15 fleets were not run again.

**A fourth:** that 30 s of silence always justify a resend. In `stale_plan_long_passes` the link is saturated and a partition lasts 66 s: 28.7% of
the bytes crossed twice, against 0.1% at 23e9e9e. While unsent data waits, the limit is now 2 minutes. Efficiency returns from 0.656 to 0.954,
and all 18 files arrive. In four of five seeds 5.6% still cross twice, above that scenario's target of 0.5%: the queue empties 9 s before the
partition ends, and the idle link resends. That is the price of not waiting for a station whose return nobody can predict.

**A fifth:** that signals arrive in order. `ArchiveOutageCausesNoResendAroundAnUnconfiguredThinBackhaul` failed for 8 of 32 seeds. We suspected the station's measurement, but a print showed that it never
reported itself slow. A signal that it had posted during the outage reached the orbital node up to 17 s after the outage, and replaced newer ones. Outdated signals are now ignored. Seeds 18, 57, 61 and 63
of 80 still failed, until [outdated replies](bugs/stale-reply-starts-bypass.md) were ignored too.

`benchmarks/fault_latency.py --mode run`, once on an idle machine: a killed or paused station adds 1.6 and 2.1 s to the p99, and a gateway at most 0.6 s. A station that stops for 4.5 s in every 5 adds **3.4 s**
(simulated: 3.1; target: 3). A likely cause is that a station counts as cut off only after 3 s of silence on the ground, which keeps a restart from causing a resend.

## Gateways

A station cannot route around a gateway alone, because every other gateway forwards to the owner. So the owner must give up
its nodes, and needs evidence that it, and not the station, is slow.

| Option | Objection |
|---|---|
| A fixed limit on rate or commit latency | With slow disks everywhere, all gateways but one would give up their nodes. |
| Compare with the station's earlier rate | It cannot tell whose link has degraded, and a first pass has no history. |
| Send real data to a second gateway | It measures no pulls, and moves data needlessly whenever a backhaul is thin. |
| Probe a second gateway | Chosen. It costs 0.5 s of a congested backhaul, at intervals that grow to 64 s. |

| Real processes, two nodes, passes of 4 s every 5 s; one run each | p99 wait |
|---|---|
| One of two gateways dead from the start | 1.34 s |
| Its syncs take 500 ms | 1.62 s |
| Its link carries 0.1 Mbit/s | 6.02 s |

The last row misses the ratio. A gateway that dies between passes costs nothing, but a slow link shows only under load, and
the comparison itself crosses that link. The property test therefore allows a gateway 4 s where that is more than 25%; this
run took 4.7 s. Real waits are minutes.

## Not covered

- A probe has at most 2 MiB, so over a long round trip it cannot show that another gateway exceeds a few hundred Mbit/s.
- A gateway that holds more than 256 MiB gives up its nodes only when a commit takes 3 s.
- The property test has one orbital node, no overlapping passes, and TCP on the ground.
