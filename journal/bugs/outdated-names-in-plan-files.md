# An outdated name discarded rows of the plan files

**Found by** two models, which tested field use and changes of the fleet.

**How it showed.** One row of a removed satellite discarded all crosslinks. After a rename, ground nodes dropped that satellite's rows of `plan.csv`.

**Cause.** The crosslink file was read strictly, and both were resolved with the current names only.

**Fix.** Both skip unknown names, and the document keeps former ones.

**Cost.** None.

**Test.** `InitialPlanSkipsOnlyTheRowsOfUnknownNodes`, and the rename in `test_fleet_outdated_nodes.py`.
