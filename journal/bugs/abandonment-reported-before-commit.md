# `abandon` reported an outcome before its commit

Found by the `core` tester, a model (`run_all.sh`). After a power loss, the push was `queued` again.

**Cause.** The reply took the status from memory after its wait for the archive.

**Fix.** It waits for the commit, as `status` does, or reports the request as pending.

**Test.** `test_abandonment_reports_no_outcome_before_its_commit`.
