# A file that a restored backup had only in part stayed `visible`

Found by a model that tested the manual's caveats.

**How it showed.** After the restore and `accept`, half of a file was `visible` and `latest`, and no problem named it.

**Cause.** The recovery checked the length only of files whose records were lost, and the others only for absence.

**Fix.** In a directory store it reads the last byte of every visible file. A short one is `failed`, like an absent one, until it is copied back. An object in
S3 appears whole.

**Cost.** After `accept` or `promote` on a directory, publication waits for one small read of each file, and one listing of each unpacked directory.

**Test.** `test_truncated_file_of_a_restored_store_is_not_visible`.
