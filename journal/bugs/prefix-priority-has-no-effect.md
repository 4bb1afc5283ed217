# The priority of a prefix had no effect

Found by two models, which tested the record of requests and the relays. The command was acknowledged, and less urgent pulls kept the
uplink.

**Cause.** Only unreleased shards got the priority, and none was released while the open ones starved. A later pull lent its priority to
nothing.

**Fix.** The open shards get it too, and deferred requests are in the schedule, behind the pulls of their streams. See
[prefix-requests.md](../prefix-requests.md).

**Cost.** The command signs each open shard again, normally at most 1,024.

**Test.** `test_commands_have_the_same_effect_as_on_single_pulls`. `test_commands_reach_unreleased_shards`.
