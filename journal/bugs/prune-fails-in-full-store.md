# `prune` failed in a full store after a restart

Found by the `operator` tester, a model.

**How it showed.** The store filled between a batch's intent and its commit, and the gateway restarted. Or it filled just after `obt archive accept`. `prune` then
exited with 1, so the store stayed full.

**Cause.** `prune` waited until the gateway had caught up, which needed a write: the commit, or the restatements.

**Fix.** If lack of space is the store's only obstacle, `prune` uses the catalog as it is. An incomplete catalog only makes it keep more files. It removes no
reappeared file before the lost deletions are restated, and counts a path once if two pushes still claim it. `prune --vanished`, `ls`, and the deletion of
shards still refuse until then, because an incomplete catalog would make their results wrong.

**Cost.** None.

**Tests.** `test_prune_frees_a_store_that_is_too_full_to_finish_a_batch`, `test_prune_frees_a_store_that_is_too_full_to_finish_a_recovery`, and
`RestatementTest.SharedFileCountsOnceForRetention`.
