# Reordered packets made the downlink carry 14 times the payload

Reported by the `core` tester, a model: 5% of the packets had a copy that skipped the link's delay.

**How it showed.** In virtual time, copies that arrived 100 ms early cut the efficiency of the compact layer to 0.07. Copies that arrived with or after their originals cost nothing.

**Cause.** An early packet leaves a gap behind it. The receiver gave a gap one report interval to fill, and then reported every packet in flight as lost. The same happened to their
retransmissions. No range with a custody signal was sent again.

**Fix.** If four or more packets arrive late in one report interval, and the last one was already reported as lost, gaps get as long as it took, up to 0.5 s. That ends after 100 reports without reordering.

**Cost.** On such a path, losses are repaired that much later. The wire format is unchanged, and only the receiver needs the fix. `ltp` is unchanged.

**Limit.** Copies that also bypass the link's rate limiter hide its queue from the rate controller. The node then sends 2 to 3 times the payload, instead of up to 30 times.

**Test.** `ReorderingTest.OvertakenPacketsAreNotSentAgain`.
