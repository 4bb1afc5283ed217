# The remedies for a rolled-back primary gave up what the mirror had

Found by a model that tested the manual's caveats.

**How it showed.** `accept`, `detach` and `abandon` each exited with 0, and no message named `promote`. Between the first two, releases stopped.

**Cause.** None of them read the mirror.

**Fix.** The remedy names `promote`. `accept` refuses while the mirror has a lost record or cannot be read, `detach` and `format` without `--force` while it is ahead, and `abandon` while it has the file.

**Cost.** `accept` waits for the repair or the detachment of a mirror that is down.

**Test.** `test_mirror_trust.py`: `test_no_command_gives_up_what_a_rolled_back_primary_has_lost` and `test_lost_file_that_the_mirror_has_is_not_abandoned`.
