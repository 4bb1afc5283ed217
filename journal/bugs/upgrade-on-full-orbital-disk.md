# An orbital node that was upgraded on a full disk did not start

Found by the `operator` tester, a model. It was a regression: release 0.3.0 started on that disk.

**How it showed.** 0.3.0 was killed, and another program filled the disk. The new release exited at each start with `database or disk is full`, so it never
delivered its pending push.

**Cause.** Opening a catalog of 0.3.0 added a table, and that catalog has no reserve.

**Fix.** The first change to the catalog adds the tables. Readers treat them as empty until then.

After a clean stop neither release started, because SQLite had deleted the index of its write-ahead log, and could not create that file again. If the catalog's
reserve is absent or spent, the node now opens the catalog through SQLite's `unix-excl` VFS, which keeps that index in memory. Taking the space from the journal's
reserve was rejected, because that had [deadlocked a node with a long queue](full-disk-deadlock.md).

**What remains.** If 0.3.0 has spent the journal's reserve too, the node starts and sends its pushes, but [no commit succeeds](full-disk-deadlock.md) until space is freed.

**Cost.** One more query in each change. After such a start, no other process can open the catalog until the node restarts.

**Test.** `test_orbital_node_is_upgraded_on_a_full_disk` and `test_orbital_node_starts_on_a_full_disk_after_a_clean_stop_of_the_old_release`.
