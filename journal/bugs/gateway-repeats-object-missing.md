# A gateway said that a shard did not exist, long after its put

Found by a sweep of simulator seeds (62005834 on abb133d), and traced by a model.

**How it showed.** At the start of each contact, the gateway gave the reason `object_missing` for a pull whose shard it had found.

**Cause.** During a contact it shows the node's last reported reason, which only repeated the archive's earlier reply.

**Fix.** It ignores that reason once it has the pull's content.

**Cost.** None.

**Test.** `SimulatedShardTest.GatewayDoesNotRepeatThatAShardIsMissingAfterItsPut`.
