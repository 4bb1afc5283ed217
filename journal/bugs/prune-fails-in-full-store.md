# `prune` failed in a full store after a restart

Found by the `operator` tester, a model.

**How it showed.** The store filled between a batch's intent and its commit, and the gateway restarted. Or it filled just after `obt archive accept`. `prune` then
exited with 1, so the store stayed full.

**Cause.** `prune` waited until the gateway had caught up, which needed a write: the commit, or the restatements.

**Fix.** If lack of space is the store's only obstacle, and the store is in epoch 0, `prune` applies the deletion log and uses the catalog as it is. That catalog
can only lack files, which makes `prune` keep more. The first fix covered every epoch, and [lost data](prune-keeps-truncated-file.md).

**What remains.** In a later epoch, `prune` refuses until the gateway has caught up, so the operator must add space or use `obt rm ID`.
`test_prune_frees_a_store_that_is_too_full_to_finish_a_recovery` is expected to fail.

In every epoch, `ls`, `get`, `rm PATH`, `prune --vanished` and the deletion of shards refuse until then, because an incomplete catalog would make their results
wrong. `test_full_store_with_an_unfinished_batch_serves_ls_and_get` is expected to fail.

**Cost.** None.

**Tests.** `test_prune_frees_a_store_that_is_too_full_to_finish_a_batch` and `RestatementTest.SharedFileCountsOnceForRetention`.

**Closed after 0.4.0** by the reserve of [space reservations](../space-reservations.md): catching up now has the space for its records. The two tests modelled a store that refuses every write whatever is deleted;
they now model one with a capacity, and pass.
