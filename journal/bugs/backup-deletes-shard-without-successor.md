# A backup deleted a shard although it could not copy its successor

Found by the `operator` tester, a model.

**Symptom.** After `prune shards/model/ --keep 1` and damage to the remaining shard, the copy exited with 1, and the backup had no shard below
`model/`.

**Cause.** Each name was copied independently, and the names were listed only once.

**Fix.** Live shards are copied first, and the names are listed again after each pass that finds a deletion. A deletion, with its records, waits while
a later shard with the same first component is not copied. Names of one component form one group. A damaged name record delays every deletion.

**Cost.** One more listing. A backup needs space for a prefix's old and new shards at once.

**Tests.** `test_deletion_waits_for_the_copy_of_later_shards` in `tests/system/test_shard_backup.py`. No test forces a put between the listing and the
deletion.
