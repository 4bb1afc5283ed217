# A copy to another S3 service with the same bucket name was refused

Found by the `recovery` tester, a model, at the start of the round (`copy_to_other_s3_service_is_refused`).

**Symptom.** Exit status 2, "the destination is within the source".

**Cause.** The comparison omitted the endpoints.

**Fix.** It includes them.

**Cost.** None.

**Tests.** `test_s3_service_with_the_same_bucket_is_another_store` in tests/system/test_backup_rules.py.
