# A replaced shard is collected during an unnoticed restore

Found by a sweep of simulator seeds (62087682), and traced by a model. It is fixed for a gateway that has lost its disk, and **open if that disk is rolled back**.

**How it showed.** A restore lost a pull's ticket, and every ground node that knew of it lost its disk or was silent. The shard was then replaced, and
its old version was collected before the node's next contact. The pull was `failed` with `data_lost`, until it was abandoned or the old content was put
again.

**Cause.** The collector waited for the orbital nodes only after it had noticed a restore.

**Fix.** A gateway that starts on an empty disk records the time and the orbital nodes. Until each has been heard through any gateway, or is decommissioned,
its collector keeps the content that was put before that time. A new fleet has no such content. `shard_collection_blocked` names the awaited node.

**Cost.** After the collecting gateway loses its disk, the space of older shards is freed only after a contact of every orbital node. One record in its journal.

**What remains.** If the gateway's disk is rolled back together with the store, and no station reports a newer receipt, the ground's state equals that after a
plain restart. To wait then, one silent orbital node would stop collection in plain use. The same holds if the collector was down during the pull, and
only another gateway has a new disk. `rm` in a full store frees the content at once.

**Tests.** The history `shard_replaced_during_unnoticed_restore`, and `test_new_disk_keeps_older_content_until_each_orbital_node_is_heard`.
`OpenHistoryTest.KnownIssueReplacedShardIsCollectedAfterARollbackOfStoreAndGateway` is expected to fail.
