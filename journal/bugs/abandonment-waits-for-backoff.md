# An abandonment waited for the backoff of a failed upload

Found by the `outcomes` tester, a model (`abandon_waits_for_staging_backoff`). The successor appeared after 25 s, and could take 10 minutes.

**Cause.** The [comparison with a stored file](abandoned-file-of-open-batch.md) shared the staging's retry time.

**Fix.** It has its own.

**Test.** `test_abandonment_does_not_wait_for_the_backoff_of_a_failed_upload`.
