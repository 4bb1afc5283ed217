# A gateway of 0.3.0 could not read another program's tar that a new one published

Found by the `restore` and `stores` testers, models.

**Symptom.** In a shared directory store, `get`, `verify` and a restore of that directory failed on the old gateway. The files were intact.

**Cause.** The fix of [foreign tars](foreign-tar-replaces-its-directory.md) replaced `tars/`, which is all that 0.3.0 reads, by `layouts/`.

**Fix.** While a gateway of 0.3.0 may share the store, a gateway writes both. `tars/added/` has the modification stamp of each such archive, and the
first deletion after the upgrade removes those that 0.3.0 has not replaced with one of its own.

**Cost.** Such a directory takes twice its space until then. So it does in a copy of such a store.

**Tests.** `test_old_gateway_reads_a_foreign_tar_of_a_new_one` and `test_old_gateway_reads_a_foreign_tar_after_a_new_copy`
in `tests/system/test_shard_upgrade.py`.

**Since then.** [Gateways upgrade together](../store-migration.md), so the code and the tests for a gateway of an earlier release are gone.
