# An unreadable stream directory blocked its node, and a probe appeared in streams

Found by the `stores` tester, a model.

**How it showed.** With mode 0733 no pull advanced, and with 0700 one was staged without end. `.obt-probe` appeared in a directory that had become
writable.

**Cause.** Only the rename was tested, with a real entry. The sync after it must read the directory.

**Fix.** Permissions are tested with `faccessat` before staging and before the rename. The test for another mount renames a name that does not exist.

**Cost.** Two system calls for each file.

**Test.** `test_inaccessible_inbox_directory_blocks_only_its_stream` and `ExposureTest.StreamDirectoryThatRefusesRenamesBlocksOnlyItsStream`.
