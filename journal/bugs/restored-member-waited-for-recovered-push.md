# A satellite that was added again waited for a recovered push

**Found by** a model that tested changes of the fleet.

**How it showed.** Its stream waited for ever. Before the gateway's restart, a new push was also reported as `failed`.

**Cause.** The cursor does not pass the pushes of a removed node. And until its restart, the gateway still took the node for decommissioned.

**Fix.** A decision moves the cursor to a predecessor that is `recovered`. The existing skip would not do, because it abandons the pushes that it passes.
The gateway waits for a node whose return it has deferred.

**Cost.** One more field in a decision.

**Test.** `test_fleet_outdated_nodes.py`.
