# A rebuilt orbital catalog lists a deleted inbox file as not deleted

Open. Found by the `jobs` tester, a model. 0.3.0 fails the test too.

**How it showed.** After `obt rm` of an inbox file, the node's `catalog.sqlite` was damaged or deleted. After the
rebuild, `obt status` listed the pull with `is_deleted: false`. Unlike in 0.3.0, damage to unused space in the catalog
also causes a rebuild.

**Cause.** Inferred from the symptom: the rebuild replays the outcomes of pulls, and only the catalog recorded the
deletion.

**Proposed fix.** During a rebuild, mark each visible pull whose inbox file is absent as deleted, or record deletions in
the inbox log.

**Test.** `test_deleted_inbox_file_stays_deleted_after_a_catalog_rebuild` in `test_published_files.py`, an expected
failure.
