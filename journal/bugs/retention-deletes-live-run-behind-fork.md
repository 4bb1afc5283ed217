# Retention deleted a live job's steps behind its fork

Found by a model that tested deletions. A second launch on another satellite restored step 100, saved 110 and ended. The first job then saved 200 and 300. `--keep 1` deleted both, and `obt.restore()` returned 110.

**Cause.** A lineage names runs, but not the step at which it has left them, so every step of an ancestor counted as earlier. The tests pushed no step of an ancestor after a descendant's.

**Fix.** An ancestor's step stays if it has a higher number or a later creation time than the descendant's newest step, unless it precedes that in a satellite's stream. Its run then counts separately. If it has both, `latest` is
an error that names the two runs. A higher number alone is no error, because a job that moves often leaves such steps undelivered. The restored step in the label would be exact, but released clients do not send it, and it could
not tell that move from a live run either.

**Cost.** After a move, an abandoned run keeps `--keep` steps until the new run has passed their numbers. A clock that is ahead delays that further, and can cause the error.

**Remaining.** Once the fork has both the higher number and the later step, the first run's steps are deleted, as after a move.

**Test.** `test_run_that_goes_on_after_a_fork_keeps_its_steps`.
