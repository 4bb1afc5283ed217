# A damaged record outside the logs failed every copy

Found by the `operator` tester, a model.

**Symptom.** `archive copy` to a new store exited with 1 for a record below `plans/` or `shards/`, also after the documented `archive accept`.

**Cause.** `accept` settled only the records of logs.

**Fix.** `accept` removes damaged plans and records of shard deletions, which lose information and so stay errors until then. Of a tombstone, a
sequence record or a decommission only the key matters, so the copy writes an intact substitute. It omits a damaged claim, and the damaged records of
encodings, pulled bases and collections, which no file or shard needs. A failed read is still an error, and so is a damaged spilled range until its
push is final.

**Cost.** `accept` reads every record below `shards/deletions/`.

**Tests.** `tests/system/test_backup_damaged_records.py`.
