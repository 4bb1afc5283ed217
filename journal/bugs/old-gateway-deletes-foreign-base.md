# A gateway of 0.3.0 deleted an intact base

Found by the `stores` and `restore` testers, models.

**How it showed.** In a rolling upgrade, a delta was `base_lost` (`old_gateway_deletes_base_of_foreign_tar`).

**Cause.** The base was a directory from another program's tar archive, whose headers that release cannot find.

**Fix.** A directory is retained as its tar archive, which every release reads.

**Cost.** None. Such a gateway still cannot `get`, `verify` or restore that directory, until it is upgraded.

**Test.** `BaseStoreTest.DirectoryIsRetainedAsItsTarArchive`.
