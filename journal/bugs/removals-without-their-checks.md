# A removal escaped its checks

**Found by** a model that tested changes of the fleet.

**How it showed.** With `--node STATION`, a satellite with a pending pull was removed without `--force`. A removal that the node had refused with 403 took effect
with the next apply, which printed "No change".

**Cause.** A station lists no transfers of other nodes, and the document was stored before it was loaded.

**Fix.** That removal needs an archive node or `--force`. A refusal restores the previous document, and sending one again prints "Loaded".

**Cost.** None.

**Test.** `test_satellite_with_a_pending_transfer_is_removed_only_by_force` and `test_refused_apply_leaves_no_change_behind`.
