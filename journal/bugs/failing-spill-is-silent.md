# Spilling into a full store stalled silently, and flooded the backhaul

Found by the `custody` tester, a model, at the start of the round.

**How it showed.** No problem was listed, and a station sent 19 GB for a file of 80 MiB (`spill_into_full_store_is_silent`).

**Cause.** The removal of the failed chunk succeeded, and ended the backoff. The monitor's test record was small enough to fit.

**Fix.** Writes resume only when the failed write itself succeeds, which is a problem meanwhile. Until then the gateway grants each sender 2 MiB at a
time. After a failed write the monitor tests with a record of that size, so transfers show the full store as their reason.

The same code took the chunks of an earlier process for its own after a backward clock step, and ignored them (simulator seed 7133306). It now records
the serial numbers that it has issued.

**Cost.** While spilling fails, other files reach that gateway more slowly.

**Test.** `test_failing_spill_is_reported_and_limits_resends` and the history `orphaned_chunks_ignored_after_clock_step`.
