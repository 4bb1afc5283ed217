# `watch` took a rank's number for a step

**Found by** a model that tested the clients.

**How it showed.** With `--pattern '*.pt' --recursive`, `step-100/rank1.pt` was finished before `rank0.pt`. Rank 0 was never pushed, because "a higher step
is already pushed".

**Cause.** In `parse_step()`, any number in the last component overrode a labeled step of its parent, for the sake of runs named like `step1-pretraining/500`.

**Fix.** It no longer does below a directory whose name ends with a digit, or if it is a rank's number. The steps of a run that is named `step1` then count as
one step, and are all pushed, in the order of their names.

**Test.** `test_number_of_a_rank_is_no_step`.
