# A failed `rm` hid its deletions

Found by a model that tested the commands. `rm latest UNKNOWN_ID` deleted a file and printed only the error, so each retry took another.

**Cause.** Ids were not looked up first, and the output came last.

**Fix.** All arguments are looked up first. `rm` prints its deletions before an error, and the error of `prune` names them. The first attempt used `DeferredError`, which catches only two codes; the
test caught that.

**Cost.** One request for each id.

**Tests.** `test_failed_rm_deletes_nothing_or_prints_its_deletions`.
