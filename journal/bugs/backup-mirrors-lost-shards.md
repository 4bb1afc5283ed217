# A backup deleted or damaged its shards, or had names without data

Found by the `backup`, `recovery` and `operator` testers, models (`backup_deletes_vanished_shards`, `backup_overwrites_intact_shard_record`,
`backup_during_put_has_name_without_data`, `copy_from_older_archive_deletes_shards`, and two finds without a script).

**Symptoms.** `archive copy` exited with 0 after it had deleted shards that its source had lost or never had, overwritten intact records with damaged ones, or
copied a name without its data. Two overlapping copies deleted a shard. After the last shard was pruned, it exited with 1 and kept that shard.

**Cause.** It mirrored the keys below `shards/`, without checking them or following their references.

**Fix.** It adds the source's current version of each name, after a verified copy of its payload, and starts again if that version is collected
meanwhile. Only a later version, a tombstone or an intact deletion record removes a name. It writes and sweeps the destination as gateways do
their store, so overlapping copies are safe. A later version at the destination is kept and reported.

**Cost.** Each run hashes every payload of the backup, and makes several requests for each name.

**Tests.** `tests/system/test_shard_backup.py`, and `test_backup_of_the_release_is_continued` in `tests/system/test_shard_upgrade.py`.
`test_damage_to_a_shard_is_reported_and_spares_its_backup` had required the deletion after `shards/` vanished, and now forbids it.

**Since then.** [Gateways upgrade together](../store-migration.md), so the code and the tests for a gateway of an earlier release are gone.
