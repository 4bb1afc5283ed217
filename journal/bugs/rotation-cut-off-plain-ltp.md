# A rotation cut off a satellite on `plain-ltp`

**Found by** a model that tested changes of the fleet.

**How it showed.** After it had missed a rotation, or lost its disk, its pushes stayed queued with mismatched keys.

**Cause.** No introduction was sent on such a link, while `fleet apply` assumed that they reach every node.

**Fix.** They travel in the bundle that carries link packets. Without an LTP relay they also go as plain datagrams, which is all that 0.5.0 understands.
With one, a rotation waits for that satellite.

**Cost.** That wait, and datagrams that are not LTP while a direct link is down.

**Test.** `test_fleet_catch_up.py`.
