# A station that stalled repeatedly served almost no pull

Found by the `copies` tester, a model (`repeated_pauses`). A regression of [another fix](paused-station-serves-old-demands.md); no release has it.

**How it showed.** With pauses of 1.1 s and 0.9 s of work in turn, a pull got 0.2 MB in 30 s, against 16.4 MB on 0.3.0.

**Cause.** A station ignores demands until 200 ms after a stall. The node repeated its demand a second later, when the station had stalled again.

**Fix.** While a station delivers its grant at no more than a quarter of the planned rate, the node repeats its demand every 100 ms. On a slow downlink
it waits up to a second, to keep demands within 0.1% of the link.

**Cost.** Those demands. Each stall still costs 200 ms and the wait for the next demand.

**Open.** A node on 0.3.0, or with a downlink of about 0.2 Mbit/s, still repeats only every second. The station cannot serve the ignored demand after the 200 ms
instead: it may be a beacon of an earlier pass, which no closed contact has erased.

**Test.** `StationServesAPullBetweenRepeatedPauses`. `KnownIssuePullBarelyAdvancesWithASlowDownlink` is expected to fail.
