# A gateway that went back to 0.3.0 lost its puts

Found by the model that wrote [shard-versions.md](../shard-versions.md), after the `uplink` tester's finds.

**How it showed.** Once the layout had changed, a 0.3.0 gateway still started. It missed new shards, and its put of a name that had a version was confirmed, but stayed hidden.

**Cause.** Release 0.3.0 has no format version for the store as a whole, and its put of a small shard reads nothing that could stop it.

**Fix.** It does check the archive's id before any access. The change of the layout moves the id to a field that 0.3.0 does not read.

**Cost.** Such a gateway serves nothing, pushes included, until it is upgraded again. Its problem calls the store foreign, and cannot name the cause.

**Test.** `test_release_0_4_0_refuses_the_converted_store_and_backup` in `tests/system/test_store_migration.py`. [The start-up migration](../store-migration.md) now sets this fence.
