# An orbital node that was upgraded on a full disk did not start

Found by the `operator` tester, a model. It was a regression: release 0.3.0 started on that disk.

**How it showed.** 0.3.0 was killed, and another program filled the disk. The new release exited at each start with `database or disk is full`, so it never
delivered its pending push.

**Cause.** Opening a catalog of 0.3.0 added a table, and that catalog has no reserve.

**Fix.** The first change to the catalog adds the tables. Readers treat them as empty until then.

**What remains.** After a clean stop of 0.3.0, SQLite must create its shared-memory file, so neither release starts on a full disk. Free space before the upgrade.
`test_orbital_node_starts_on_a_full_disk_after_a_clean_stop_of_the_old_release` is expected to fail.

**Cost.** One more query in each change.

**Test.** `test_orbital_node_is_upgraded_on_a_full_disk`.
