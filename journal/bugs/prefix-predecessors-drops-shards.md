# `abandon --predecessors` of a prefix dropped its own shards

Found by two models, which tested the record of requests and the relays. Only the last shard arrived, the others had no status, and `wait`
exited with 0.

**Cause.** The prefix had its last shard's id, so its other shards counted as predecessors, and were skipped.

**Fix.** A prefix has its own id, and the position of its first open shard. See [prefix-requests.md](../prefix-requests.md).

My first version let the gateway abandon each predecessor by its id. Those commands arrive in batches, and the node released and delivered seven more shards
between them. The node now applies the whole command at its first part.

**Cost.** None.

**Test.** `test_commands_have_the_same_effect_as_on_single_pulls`.
