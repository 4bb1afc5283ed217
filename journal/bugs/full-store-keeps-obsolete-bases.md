# A full store kept its obsolete bases

Found by the `staging` tester, a model. Release 0.3.0 has it too.

**How it showed.** One write to a full store on its own disk failed. The satellite then released a base of 20 MB, but the gateway kept it. A push of 1 MB waited
with `store_unavailable`, and `prune` deleted nothing.

**Cause.** A gateway removed bases only while it could publish, or from a [full shared disk](backlog-fills-shared-disk.md) whose store had no obstacle. A full store is an obstacle.

**Fix.** It also removes them while lack of space is the store's only obstacle, which is when `rm` and `prune` work too. Its catalog must be complete, and its own disk intact.

**Cost.** None. A gateway that starts on a full store and cannot catch up still removes no base.

**Test.** `test_gateway_removes_an_obsolete_base_from_a_full_store`.
