# Bundles complete late after some link disturbances (open)

Found by a sweep of 5,000 seeds of `RateRecoveryTest`; see [rate-recovery.md](../rate-recovery.md).

**How it shows.** From 2 to 4 s after the disturbance, seeds 271 and 1579 use 0.98 and 1.01 of the link, but complete bundles at only 0.749 and 0.706
of it. The bound is 0.75. Both meet it from 4 to 6 s.

**Cause.** Not traced. It breaks no promise, and this round had no speed work.

**Test.** `RateRecoveryTest.KnownIssueBundlesCompleteLateAfterSomeDisturbances`, which is expected to fail.
