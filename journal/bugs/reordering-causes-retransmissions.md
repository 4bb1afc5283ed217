# Reordered packets made the downlink carry 14 times the payload

Reported by the `core` tester, a model: 5% of the packets had a copy that skipped the link's delay.

**How it showed.** In virtual time, copies that arrived 100 ms early cut the efficiency of the compact layer to 0.07. Copies that arrived with or after their originals cost nothing.

**Cause.** An early packet leaves a gap behind it. The receiver gave a gap one report interval to fill, and then reported every packet in flight as lost. The same happened to their
retransmissions. No range with a custody signal was sent again.

**Fix.** If a fifth of a report interval's packets, and at least four, arrive late, and the last one was already reported as lost, gaps get as long as it took, up to 0.5 s.
That ends 0.5 s after the last such interval. At first it took any four packets, and lasted while any reordering did. The `links` tester, a model, showed that one burst then
nearly halved a downlink of 1,200 Mbit/s for the rest of the pass.

**Cost.** On such a path, losses are repaired that much later. If fewer packets are late, they are sent again: with 10% late by 100 ms, one run sent 1.21 times the payload. The wire format is unchanged, and only the receiver needs the fix. `ltp` is unchanged.

**Limit.** Copies that also bypass the link's rate limiter hide its queue from the rate controller. The node then sends 2 to 3 times the payload, instead of up to 30 times.

**Test.** `tests/transport/link/reordering_test.cpp`.
