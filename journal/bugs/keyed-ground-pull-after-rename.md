# A repeated keyed ground pull delivered twice after a rename, and failed after a replacement

Found by the `operator` tester, a model, with no fault.

**How it showed.** `obt pull set/ --to all --idempotency-key K` was repeated after a rename, and that inbox got every shard again. After a replacement, the command
exited with 1 ("has a different node") each time, and the later nodes of `--to` got nothing.

**Cause.** The client sends `K/NAME` or `K/NAME/SHA256`, but a transfer belongs to a node id.

**First fix.** The archive node replaces `NAME` by the name of the destination's pull log, which a rename does not change. If a transfer of another id has that key, it uses
`@ID`. A key that the destination already has is kept. Without a rename or replacement the stored keys are those of 0.3.0, so either release can answer a retry.

The new test found a second cause. The search for pulls that a node has lost read the catalog by name. It asked a node that had taken another's name about that node's pulls,
and marked them `lost_with_disk`, so the key requested them again. It now skips the pulls of other configured nodes.

**Cost.** A new keyed request waits until the archive node has read the pull log, and fails with HTTP 503 after 5 s. Earlier it waited as long as the read made progress.

**What that left open.** The client hashes a key that has no room for its suffixes, so the length of the name decides that for keys near the limit: about 185 bytes for a data set, and 250 for one shard.
If a rename changes that decision, the shards are delivered again. The archive node cannot recover a key from its hash, and another rule for hashing would not match
the stored keys. A fix needs a request parameter for the original key, which 0.3.0 rejects; it was not tried.
From reading: the key's scope is selected before the name is replaced, so a retry after a rename also misses if only one of the two requests used a token with prefixes.

**Fix.** The client sends the key alone, and the gateway [adds the id](../pull-keys.md).

**Tests.** `test_repeated_keyed_pull_delivers_each_shard_once`, `test_long_key_matches_after_a_rename_to_a_longer_name` and `tests/system/test_pull_keys.py`.
