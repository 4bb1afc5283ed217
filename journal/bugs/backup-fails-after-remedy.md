# After a documented remedy, every backup exited with 1

Found by the `backup` tester, a model, at the start of the round (`backup_fails_after_abandoned_missing_file`), and by the `recovery`
tester, a model (`backup_fails_after_recovered_file_is_cleared`).

**Symptom.** After `obt abandon` of a missing file, or after a file below `recovered/` was deleted by hand, each copy reported that file.

**Cause.** The copy excused only the keys of deletion records. The abandonment of a missing file records only its id, and clearing
`recovered/` records nothing.

**Fix.** Deleted ids are excused too, and so is the absence of a recovered file. Neither removes the backup's copy.

**Cost.** None.

**Tests.** `test_abandoned_missing_file_is_no_error` and `test_recovered_file_is_verified_and_may_be_cleared` in
tests/system/test_backup_rules.py.
