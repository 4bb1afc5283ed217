# A shard with a damaged name record could not be deleted

Found by the `operator` tester, a model.

**How it showed.** One flipped bit in `shards/versions/….put` failed every backup and listing. `obt rm` of that shard failed too, `obt archive accept` changed
nothing, and no message named the shard.

**Cause.** A deletion read the damaged record first, and the key has only the hash of the name.

**Fix.** The error names the shard, from its intent, and the remedies. `obt rm` deletes the damaged version without reading it. `accept` still leaves the
record: it may mark an aborted put, and a deletion would also remove the backup's intact version.

**Cost.** None.

**Test.** `test_rm_settles_a_damaged_name_record` and `ShardStoreTest.DeletesAShardWhoseLegacyRecordIsDamaged`.
