# A paused gateway reported a wrong clock

Found by the `status` tester, a model, at the start of the round.

**How it showed.** After a pause of 15 s in which a pass ended, the orbital node's clock was "14 s behind" until its next pass.

**Cause.** Two delayed reports in a row counted as a slow clock, and a pause delays all that are queued.

**Fix.** Reports that arrive within 2 s are one sample.

**Cost.** A wrong clock needs a contact of 2 s to show.

**Test.** `SummaryTableTest.QueuedReportsShowNoClockOffset`.
