# A short page of versions undid a deletion

Found by the `s3` tester, a model, at the start of the round (`short_version_page_restores_deleted_shard`).

**Symptom.** On a versioned bucket, `rm` exited with 0 and the shard came back.

**Cause.** The cleanup of old versions read `IsTruncated` only after it had seen a noncurrent version. For a page with only the delete marker, it
removed that marker, which made the unlisted version current.

**Fix.** It follows the listing to its end, and then removes from the oldest version to the newest. It had removed the newest first, so with
two gateways a noncurrent marker could also go before the version below it.

**Cost.** None.

**Test.** `test_short_page_of_versions_does_not_undo_a_deletion` in `tests/system/test_s3_responses.py`.
