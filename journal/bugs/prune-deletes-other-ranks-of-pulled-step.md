# `prune` deleted the other ranks of a step that was being restored

Found by a model that tried the manual's caveats, after a reviewing model had predicted it. A pull of rank 0 began during the hash, and rank 1 was deleted.

**Cause.** Only the scan's first look at the pulls considered whole steps.

**Fix.** The check before each append of a rule's deletion does so too.

**Cost.** One catalog query for each step, while a restore is pending.

**Tests.** `PullThatBeginsDuringAPruneProtectsItsWholeStep`.
