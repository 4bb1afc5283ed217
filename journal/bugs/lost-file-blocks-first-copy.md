# A lost file kept a mirror's first copy from ending

Found by a sweep of simulator seeds (2200008628 of 0.5.0), and traced from its event log.

**How it showed.** `mirror_incomplete` stayed, so no file had a second copy.

**Cause.** A deletion record was damaged and accepted, so its file counted as lost. Each pass then failed on that file. A second way showed once the simulator combined expiry with a mirror:
a log restated a deleted file after the copy's cursor had passed its deletion. That also failed every later backup.

**Fix.** A mirror does not need a file whose loss is logged. A copy that finds the reopening of a log reads all records again.

**Cost.** One copy without its cursor after each such reopening.

**Test.** `test_mirror_trust.py::test_lost_file_delays_no_first_copy_and_is_mirrored_when_it_returns`. For the second way, `expired_commit_of_deleted_file_with_mirror.history`.
