# A bad sector in the catalog kept a satellite from starting

Found by a model that tested disk faults.

**How it showed.** One unreadable block in the first page of `catalog.sqlite`, or in its write-ahead log, ended every start of a satellite. On a gateway,
`status` failed and pulls waited.

**Cause.** SQLite reports `EIO` as `SQLITE_IOERR_CORRUPTFS`. In a statement that becomes `SQLITE_CORRUPT`, so a brief error discarded an intact catalog. While
it opens the file, the code stays, and nothing rebuilt the file. The inbox's accounting listed its files in a constructor, and so made any catalog error fatal.
The existing test missed it, because its preloaded library replaced `pread()`, and SQLite calls `pread64()`.

**Fix.** The catalog's VFS passes a failed read of either file to [the common classification](../read-error-classes.md). A bad sector rebuilds the catalog, and
any other error is retried. The inbox repeats its listing in the background. A model that reviewed the design found a catalog query on the loop thread, whose
error would have ended a gateway after a promotion; it now waits too. No test reaches that one.

**Cost.** While a satellite's catalog cannot be opened, only the disk's free space accounts for the files that its inbox already had.

**Test.** `test_bad_sector_in_the_catalogs` and `test_outage_of_each_file_at_start`.
