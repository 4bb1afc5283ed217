# A replaced shard was collected under a pull whose ticket the store had lost

Found by a sweep of simulator seeds (61024793), and traced by a model from the event log.

**How it showed.** The record of a ticket is lost, the shard is replaced, and the operator runs `obt archive accept`. The pull is then `failed` as
`data_lost`, until the old content is put again or the pull is abandoned.

**Cause.** The collector keeps the content that the pull logs name, and that its own gateway knows. A gateway that had not read the lost record issued the
ticket again, with the new version. But an offer with the old version was waiting at a station, and the node took that one.

**Fix.** In a restored store, the collector keeps every version of a shard until the node's signed request names one. It also waits until every gateway
and every orbital node has reported, because they may have pulls that the store has lost entirely.

**Cost.** After a restore, no shard's space is freed until each orbital node has had a contact or is decommissioned. From then on, the replaced versions of a
shard can stay as long as a pull of it is pending.

**Tests.** `HistoryTest.ReplacedShardIsKeptAfterTheLossOfATicket` and `SimulatedPullCommandTest.ReplacedShardIsKeptForAPullThatOnlyItsNodeKnows`.
