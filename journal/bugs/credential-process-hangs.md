# A background process of `credential_process` hung the S3 client

Found by the `connectors` tester, a model, after a lead of the `s3` tester.

**Symptom.** If the command left a process that kept its standard output open, requests waited for that process without a limit.

**Cause.** The output was read to the end of the pipe, and the timeout covered only the command.

**Fix.** The shell writes a null byte once the command has ended, and reading stops there. It has no cost.

**Test.** `test_credential_process_may_leave_a_background_process` in `tests/system/test_s3_policies.py`.
