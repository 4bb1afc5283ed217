# A file that had been copied back stayed `failed` on a gateway with a new disk

`test_deleted_file_of_the_backup_can_be_copied_back_after_accept` failed in 2 of about 10 runs on a loaded machine.

**How it showed.** `ls` listed the file, but its status stayed `failed`. The gateway's database had it as visible, and the satellite's as failed.

**Cause, by reading.** The publisher and the indexer read the log at once. The indexer decided that the file's publication ends a stored loss before the publisher had put the loss into memory, and applied that afterwards.
The database then had no missing file, so nothing checked the path again, and the memory kept the loss.

**Fix.** `Catalog::apply_change()` consults the memory while it holds the write lock.

**Test.** `IndexedPublicationDoesNotHideALossThatIsInMemory` forces that order.
