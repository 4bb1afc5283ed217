# Open: a replaced shard is collected under a pull whose ticket the store has lost

Found by a sweep of simulator seeds (61024793), and traced by a model from the event log.

**How it shows.** The record of a ticket is lost, the shard is replaced, and the operator runs `obt archive accept`. The pull is then `failed` as
`data_lost`, until the old content is put again or the pull is abandoned.

**Cause.** The collector keeps the content that the pull logs name, and that its own gateway knows. Here only the ledger of another gateway still names
the old version, and that gateway offers it to the node.

**Fix.** None; it was found too late for one. Each gateway should log the content of its pending pulls again in a new epoch, before the collector resumes.

**Cost.** None.

**Test.** `OpenHistoryTest.KnownIssueReplacedShardIsCollectedAfterTheLossOfATicket`, which expects the failure. It showed in 2 of 30 timings.
