# A restart forgot which orbital nodes a new disk had heard

Found by the `upgrades` tester, a model. It was a regression of the fix in [shard-collected-during-unnoticed-restore.md](shard-collected-during-unnoticed-restore.md).

**How it showed.** A gateway with a new disk heard an orbital node, and later restarted while that node was off. `obt rm` of an older shard then freed no space,
and `status` said that the node had had no contact since the disk was new.

**Cause.** The collector stored the list of unheard nodes only while it had content to collect.

**Fix.** `NewDiskRecord` stores the list whenever it changes.

**Cost.** One journal record for each orbital node, once for each disk.

**Test.** `test_new_disk_remembers_a_heard_orbital_node_across_a_restart`.
