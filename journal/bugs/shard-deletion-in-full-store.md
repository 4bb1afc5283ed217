# Shards could not be deleted from a full store

Found by the `operator` and `connectors` testers, models.

**Symptom.** `rm` and `prune` of shards failed on a full store. On MinIO, so did those of files.

**Cause.** A deletion and a collection each began with a write. HTTP 507 was not recognized as a full store.

**Fix.** If that write fails for lack of space, the gateway removes the records of the selected versions, sweeps the content that no name and no
pull needs, and then records the deletion. A sweep proceeds without its record. A put stays safe, because it checks after its intent that its
writer record still exists. HTTP 507 and the quota errors of MinIO and Ceph mean a full store; only the first was tested.
If the store is still full, the gateway commits the deletion to its own journal before it replies, and repeats the write until it succeeds.

**Cost.** Until then backups keep the shard, and a late repetition of its put could list it again. That lasts if the gateway loses its disk meanwhile,
or crashes before its reply. No fix was built for that: the store takes no write, and to refuse the deletion would keep it full.
A base that a node claims during an unrecorded sweep may be deleted, which that node handles like any lost base.

**Tests.** `test_deletion_frees_a_full_store` and `test_deletion_in_a_store_that_stays_full_is_listed` in `tests/system/test_shard_faults.py`; `tests/archive/shards/shard_disk_test.cpp`.
`test_deletion_in_a_full_store_survives_a_disk_loss` is expected to fail.

**Closed after 0.4.0** by the reserve of [space reservations](../space-reservations.md). The deletion is recorded first, and the journal keeps none; a gateway moves those of 0.4.0 to the store when it starts.
