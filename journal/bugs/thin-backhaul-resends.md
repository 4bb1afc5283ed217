# A thin backhaul made an orbital node send stored data again

Recorded in [sick-machines.md](../sick-machines.md) as a cost of up to 5%. The `recovery` tester, a model, showed 9 to 12% on real processes with no fault
(`thin_backhaul_resends_without_fault`).

**Cause.** A station without `backhaul_mbps` had no normal rate, so any backlog counted as a fault, and was bypassed if that saved time. With it, half the
rate was enough, which a shared backhaul reaches without a fault.

**Fix.** Such a station declares its backlog normal while a gateway has acknowledged anything in the last 30 s. That also stops orbital nodes of 0.3.0 from
resending. A configured backhaul counts as failed below a tenth of its rate. If a forwarding station has not signalled the end of a pass, only those ranges are
sent again. A station that is cut off, or answers no audit for 30 s, is bypassed as before.

**Cost.** Files wait for the backhaul. In the simulated test below, 5 MB reach a station at 8 Mbit/s, and the next pass is idle:

| Backhaul | Resent before | p99 wait before | Resent now | p99 wait now |
|---|---|---|---|---|
| 2 Mbit/s | 2.8 MB | 8.5 s | 0 | 14.8 s |
| 1 Mbit/s | 3.8 MB | 9.5 s | 0 | 34.7 s |
| 0.7 Mbit/s | 4.1 MB | 9.8 s | 0 | 51.9 s |

That left an unconfigured backhaul that had almost failed [without a bypass](slow-backhaul-is-not-bypassed.md).

**Test.** `SimulatedDegradationTest.IdleLinkResendsNothingAroundAnUnconfiguredThinBackhaul`.
