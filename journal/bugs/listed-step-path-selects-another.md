# A listed step's path deleted another step

Found by a model that tested the commands. `rm groups/G/500`, as printed for attempt 0, deleted attempt 1.

**Cause.** A path without a run id means any run.

**Fix.** Such a step, and one whose run id was used again, is printed as `NUMBER.ATTEMPT[.HISTORY_TAG]@RUN_ID`.

**Cost.** A listing makes one more catalog query for each step and history.

**Tests.** `test_printed_step_path_selects_only_that_step`.
