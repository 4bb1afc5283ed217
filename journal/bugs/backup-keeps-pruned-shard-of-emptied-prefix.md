# A backup kept a pruned shard after its prefix was emptied

Found by a model that tested deletions, as a result of [an earlier fix](backup-drops-shard-without-successor.md). After `prune --keep 1` and `prune --keep 0` between two copies, the backup kept the
first shard, no command freed it, and a restore listed it again.

**Cause.** The first deletion waited for a successor, and the second named only the shards that were still live. The test always put another shard.

**Fix.** `--keep 0` also records a deletion without that condition for the shards that earlier rules have deleted below its prefix, once for each. It respects `--older-than`. A copy applies such a
record, and `shards --deleted` lists each version once. A new field in the record would have been smaller, but this needs no change of the format.

**Limits.** After `rm` of the successor, the backup still keeps the shard, on purpose, and the copy does not name it. `rm` of a pruned shard finds nothing: the remedy is `--keep 0` or a later put.

**Cost.** `--keep 0` reads all records of shard deletions, and stores each pruned entry a second time.

**Tests.** `test_prune_that_keeps_no_shard_frees_the_backup`.
