# A backup reported a file that was being published as missing

Found by the `operator` tester, a model. Release 0.3.0 did not show it.

**How it showed.** While a pass delivered many small files to S3, `obt archive copy` sometimes exited with 1 and said that an intact file did not exist.

**Cause.** The copy tries each file that an intent without a commit names, and ignores a failure if the file is absent afterwards. A file that appeared between
the attempt and that check kept its error.

**Fix.** Such a file is copied again.

**Cost.** None.

**Test.** `test_file_that_appears_during_a_copy_is_no_error`.
