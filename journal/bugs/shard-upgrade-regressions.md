# The upgrade to shard versions had four faults

Found by the `uplink` tester, a model, in the first form of [shard-versions.md](../shard-versions.md).

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `gateway_rollback_hides_puts`, `move_during_upgrade_hides_puts` | A 0.3.0 gateway served replaced content, and its confirmed put was lost. | It counted as upgraded after a rollback, and in a copy of the store. | An upgraded gateway removes the marker that 0.3.0 creates at each start. A copy keeps the outdated gateways. In a store with only old names, an unknown gateway counts as outdated. |
| `release_backup_of_new_store` | `archive copy` of 0.3.0 from an upgraded S3 store deleted shards from the backup, with status 0. | It ignores versions. | The first version is preceded by a record that this command cannot decode. |
| `repeated_put_reorders_retention` | `put --each` to a 0.3.0 gateway stored unchanged files again, so `prune --keep` deleted the newest shard. | Every error of the check counted as damage. | Only a 404 does. |
| `full_store_of_release_cannot_be_freed` | `rm` failed in a store that was full before the upgrade. | It had to write the gateway's marker first. | It only removes the old marker. |

**Cost.** During the upgrade, the listings of 0.3.0 gateways read every name. Nothing stops a 0.3.0 gateway that is started after the layout has changed.

**Tests.** The last three in `tests/system/test_shard_upgrade.py`, and `DeletionFreesAFullDiskAndSparesPulledContent` in `tests/archive/shards/shard_disk_test.cpp`.

**Since then.** [Gateways upgrade together](../store-migration.md), so the code and the tests for a gateway of an earlier release are gone.
