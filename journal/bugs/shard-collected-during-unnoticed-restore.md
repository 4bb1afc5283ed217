# A replaced shard is collected during an unnoticed restore (open)

Found by a sweep of simulator seeds (62087682), and traced by a model.

**How it shows.** A restore loses a pull's ticket, and every ground node that knew of it loses its disk or is silent. The shard is then replaced, and
its old version is collected before the node's next contact. The pull is `failed` with `data_lost`, until it is abandoned or the old content is put
again.

**Cause.** The collector waits for the orbital nodes only after it has noticed a restore. Here the ground's state equals that of a history without the
pull.

**Fix.** None was built. The collector would have to hear every orbital node after each start of a gateway, so one silent node would stop all
collection in plain use.

**Test.** `OpenHistoryTest.KnownIssueReplacedShardIsCollectedDuringAnUnnoticedRestore`, which is expected to fail.
