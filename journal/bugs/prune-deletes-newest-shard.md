# `prune --keep` deleted the newest shard

Found by the `backup` tester (`prune_deletes_newest_upgraded_shard`), and with a clock step by the `operator` and `connectors` testers, all models.

**Symptom.** After an upgrade, or after a gateway's clock had stepped back, `prune --keep 1` kept an old shard and deleted the newest.

**Cause.** It ordered shards by the time of their puts, and those without a time by name.

**Fix.** A version's number exceeds the highest in `shards/sequence/`, and `--keep` orders by that. Shards without a time have no known order, so
all stay if one must.

**Cost.** Three more requests for each put. Shards that release 0.3.0 has put are still ordered by their times, because nothing else is recorded.

**Tests.** `RetentionKeepsTheLastPutAfterTheClockHasSteppedBack` and `KeepsEveryShardWithoutATimeIfItMustKeepOne` in `tests/archive/publication/shard_collection_test.cpp`.
