# A system test failed now and then while it listed a directory

Found by CI, in `test_repeated_requests_undo_no_later_change`. The product was not at fault.

**Cause.** The test polled `shards/retirements/*` below MinIO's directory. MinIO removes a directory with its last object, and `Path.glob()` of Python 3.11
raises if that happens between its `stat` and its `scandir`. Many other tests list directories that a node changes.

**Fix.** Every path below `tmp_path` repeats such a listing. No assertion or timeout has changed.

**Test.** `test_glob_tolerates_a_directory_that_vanishes` forces that order.
