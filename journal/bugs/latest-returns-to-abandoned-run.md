# `latest` returned to an abandoned run

Found by a model that tried the manual's caveats, and by one that tested jobs. A satellite delivered step 120 of a higher attempt after its job had moved and reached step 300. The next restart
silently resumed from 120.

**Cause.** `latest` ranked by attempt alone.

**Fix.** Diverged runs make it an error that names both: see [proven-successors.md](../proven-successors.md).

**Cost.** The job cannot restart until an operator removes one run's steps.

**Tests.** `test_late_higher_attempt_displaces_only_the_runs_that_it_continues`, which asserted the old result, and `RunsHaveDivergedIfTwoHaveTakenOneAttempt`.
