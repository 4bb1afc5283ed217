# `put --each` confirmed shards that were unsynced or had no data

Found by the `durability` and `clients` testers, models, at the start of the round (`put_each_confirms_unsynced_shard`, `put_each_skips_lost_shard`).

**Symptom.** `put --each` reported a shard as unchanged, although its data was lost, or although a power loss could still remove its name.

**Cause.** It compared the file only with the listed SHA-256, and a listing did not sync the records of an interrupted put.

**Fix.** Lookups and listings sync the names that they return. `put --each` has the gateway read and check each unchanged shard, and puts it again if that fails.

**Cost.** A repeated `put --each` reads the whole data set from the store. A 0.3.0 gateway cannot check, so its listing is trusted.

**Tests.** `test_put_of_a_data_set_repairs_a_lost_shard` in `tests/system/test_shard_faults.py`; `tests/archive/shards/shard_disk_test.cpp`.
