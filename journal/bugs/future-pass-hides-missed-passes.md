# A pass that was dated in the future hid later missed passes

Found by the `fleet` tester, a model, at the start of the round.

**How it showed.** After one contact in which a station's clock was a year ahead, three missed passes raised no `missed_pass`.

**Cause.** The record with the latest date counted as the newest. The timeline hid that pair's planned passes for the same reason.

**Fix.** Both ignore a record that starts over 5 s in the future.

**Cost.** None.

**Test.** `SimulatedStatusTest.PassDatedInTheFutureHidesNoMissedOrPlannedPass`.
