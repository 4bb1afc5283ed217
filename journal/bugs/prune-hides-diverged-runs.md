# A prune hid that runs had diverged

Found by a model that tested deletions. A satellite restarted its job several times without a contact, the job moved, and `latest` was an error. After `prune --keep 1` it was the abandoned run's step.

**Cause.** `latest` builds its graph from undeleted steps. With an absent or truncated lineage, only the steps between the two runs show the divergence, and the prune deleted those. No test read `latest` after such a prune.

**Fix.** If the two newest labels alone do not show it, each run from the diverged attempt on counts separately, and so keeps its newest step.

**Cost.** `--keep` steps for each of those runs, until an operator removes one side.

**Test.** `test_prune_does_not_hide_that_runs_have_diverged`.
