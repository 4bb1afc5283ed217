# Another program's tar archive was checked, served and kept in place of its directory

Found by the `durability` and `clients` testers, models, at the start of the round.

**How it showed.** A damaged or foreign directory became `visible` (`foreign_directory_passes_as_tar`), `verify` passed a damaged one
(`verify_misses_damage_in_foreign_tar_directory`), `rm` left the content (`rm_keeps_foreign_tar`), and `get` and `verify` failed in an inbox
(`get_fails_for_foreign_tar_in_inbox`).

**Cause.** Packing the directory again does not reproduce such an archive, so the store kept it whole in `tars/SHA256` and read that. An inbox kept
nothing.

**Fix.** The store keeps only the member list and the bytes outside the contents, for each object. Every read takes the contents from the directory,
and only if that has exactly the listed members. Comparing the directory with a whole retained archive was the alternative; it doubles the space, and
a file that is named by its content needs a reference count. A whole archive of an earlier release serves as a layout.

**Cost.** The new `layouts/`. A gateway of 0.3.0 cannot `get` or `verify` such a directory that a newer one has published. The archives that earlier
releases left in `tars/` stay, because one may be the only intact copy of a wrongly published directory.

**Test.** `DirectoryStoreTest` (the tests that name a foreign archive or layouts), and tests/system/test_foreign_tar.py.
