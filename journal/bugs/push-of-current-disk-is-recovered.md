# A push was `recovered` although its node had not lost it

Found by a sweep of simulator seeds, in 2 of 17,700. Models minimized and traced both. The files were intact, in `recovered/`.

## Seed 66013721

**How it showed.** After a restore had lost a node's whole log, the gateway linked the first chain again and excluded the four later ones, among them the running one.

**Cause.** The node crashed after it had reported a shorter lineage, and before that reached its disk. The gateway's answer to the old report named only the
second of two decided chains, so the next process dropped that one first. Its list of closed chains, which orders them after a restore, was then reversed. It contradicted
a manifest's lineage, and no chain of the cycle could be linked. The rollback and the wrong clock of that seed played no part.

**Fix.** A node drops only a prefix of its lineage. A list that an earlier release has reversed stays so.

**Cost.** A header can stay in the lineage for one more round trip.

**Tests.** `ChainPlannerTest.StaleSummaryKeepsTheOrderOfClosedChainsForARestore`. The history `current_chains_excluded_after_restore` fails on 2be9da1, and passes there with
the fix; later commits give it another timing.

## Seed 66015380

A node is wiped, starts with its clock behind, and restarts with the right time before any gateway hears it. That is the documented
conditional adoption, so the product is right. The checker looked for the end of the push's process from the time of the reply, which came from a later process.
It now looks from the time at which the node stored the manifest. The test is the history `retried_push_in_conditional_adoption`.
