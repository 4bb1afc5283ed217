# A rebuilt orbital catalog listed a deleted inbox file as not deleted

Found by the `jobs` tester, a model. 0.3.0 fails the test too.

**How it showed.** After `obt rm` of an inbox file, the node's `catalog.sqlite` was damaged or deleted. After the
rebuild, `obt status` listed the pull with `is_deleted: false`. Unlike in 0.3.0, damage to unused space in the catalog
also causes a rebuild.

**Cause.** The rebuild copies the final statuses from the journal, and only the database recorded the deletion.

**Fix.** `rm` and `prune` also mark the status in the journal, in place, so that a rebuilt catalog has the same events and cursors. Marking every absent file
during a rebuild was rejected: a file that a job has moved for a moment would stay hidden from `ls`.

**Cost.** One journal record for each deleted inbox file. The command does not wait for its commit.

**Tests.** `test_deleted_inbox_file_stays_deleted_after_a_catalog_rebuild` and `CatalogTest.RebuildKeepsInboxDeletionsAndCursors`.
