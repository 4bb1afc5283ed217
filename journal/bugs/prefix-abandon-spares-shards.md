# `abandon` of a listed prefix covered only its last shard

Found by two models, which tested the record of requests and the relays.

**Cause.** The request was removed once all its shards were pulls.

**Fix.** It stays until they are final. See [prefix-requests.md](../prefix-requests.md).

**Cost.** None.

**Test.** `test_commands_have_the_same_effect_as_on_single_pulls`.
