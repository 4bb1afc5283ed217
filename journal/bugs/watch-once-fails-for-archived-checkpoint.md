# `watch --once` exited with 5 in every run for an archived checkpoint

Found by the `upgrades` tester, a model.

**How it showed.** An evaluator rewrote `eval.pt` in `step-1` after `step-1` and `step-2` were pushed. Every later run exited with 5, so a real loss could not be distinguished.

**Cause.** Every checkpoint whose completeness is undecided counted as left out, even if its save was archived.

**Fix.** If the save is archived, no file of the framework or of a rank has changed, and a later checkpoint is finished, each change gives status 5 once. Every run still names the file.

**Cost.** One note in the state file for each change.

**Test.** `test_each_rewrite_in_an_older_archived_checkpoint_gives_status_5_once`.
