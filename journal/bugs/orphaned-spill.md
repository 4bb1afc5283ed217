# The spilled chunks of a forgotten push stayed unnoticed

Found by a sweep of simulator seeds (61002390), and traced by a model.

**How it showed.** A gateway spilled a part of a push and was destroyed, and the orbital node lost its disk. The chunks stayed below `spill/`, and
nothing said so.

**Cause.** Only an outcome removes chunks, and no running node had the manifest.

**Why they stay.** The other gateway cannot tell this history from one in which the first gateway, or its disk, returns with the manifest. The chunks
may then be the only copy of acknowledged ranges. A decommission proves nothing, because it ends when its node is heard, and no timeout does.

**Fix.** A gateway lists `orphaned_spill` if two successive listings have chunks of an unknown push, in its own directory or that of a decommissioned
or removed gateway. The remedy names their keys.

**Cost.** The space is not freed without an operator.

**Test.** The history `spill_of_push_that_no_node_knows`, and `SpillHistoryTest`. The leak audit excuses such chunks only while they are reported.
