# `wait` for a prefix succeeded without some shards

Found by two models, which tested the record of requests and the relays. A shard was refused, and `wait` exited with 0 on the satellite and
on the ground.

**Cause.** The id named only the last shard.

**Fix.** The prefix counts the outcomes of its shards, and is `visible` only if all are. See [prefix-requests.md](../prefix-requests.md).

**Cost.** None.

**Test.** `test_commands_have_the_same_effect_as_on_single_pulls`. `test_repeated_key_returns_a_prefix_with_a_refused_shard` covers the
retry: a refusal normally frees the key, which would have delivered the other shards twice.
