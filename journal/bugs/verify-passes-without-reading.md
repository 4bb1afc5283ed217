# `verify` exited with 0 for missing and corrupt files

Found by the `backup` tester, a model, at the start of the round (`verify_passes_with_missing_files`, `verify_skips_recovered_files`).

**Symptom.** While the gateway reported `store_rolled_back`, `verify` passed with two of three files absent. It never read `recovered/`, and
ignored files that were `failed` as `object_missing`.

**Cause.** It took each 404 for a concurrent deletion, ignored the listing's warning, and listed only the state `visible`.

**Fix.** An absent push fails unless its deletion is recorded. A warning gives status 1. Recovered files are read, and missing files count
as failed.

**Cost.** Two more listings for each run.

**Tests.** `test_verify_fails_while_the_store_is_rolled_back`, `test_recovered_file_is_verified_and_may_be_cleared` and
`test_abandoned_missing_file_is_no_error` in tests/system/test_backup_rules.py.
