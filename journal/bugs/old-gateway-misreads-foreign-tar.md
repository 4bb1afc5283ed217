# A gateway of 0.3.0 cannot read another program's tar that a new one published (open)

Found by the `restore` and `stores` testers, models, after the fix of [foreign tars](foreign-tar-replaces-its-directory.md).

**Symptom.** In a shared directory store, `get`, `verify` and a restore of that directory fail on the old gateway. The files are intact.

**Cause.** `layouts/` replaced `tars/`, which is all that 0.3.0 reads. Writing both until the upgrade ends would fix it, at twice the space. That was not built.

**Test.** `test_old_gateway_reads_a_foreign_tar_of_a_new_one` in `tests/system/test_shard_upgrade.py` is expected to fail.
