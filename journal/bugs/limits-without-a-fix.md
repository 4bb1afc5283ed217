# Documented limits that no fix can remove

A model listed these limits, and another examined them by reading the code. Each paragraph gives two histories that a node cannot tell apart, or the
fact that is destroyed.

**Ranges in doubt are sent again.** A pass is cut off, and its station has not answered since. The node cannot tell whether its last ranges arrived.
If it waited for the answer, a destroyed station would stop the file for good. The brief permits this resend, because no signal covers those ranges.
The 5.1% of `stale_plan_long_passes` was recorded as a cost of the bypass, which is a separate issue.

**An admitted deadline can be missed.** Two histories agree up to the admission, and the pass then fails in one. Two orbital nodes that admit between
contacts cannot know of each other's use of a backhaul. The transfer becomes `infeasible` or `late`, so it is not dropped silently. The rare misses of
`random_deadlines.py` on accurate plans were not traced.

**An orbital catalog keeps only the newest outcomes after damage.** The catalog is the node's only record of all but the newest 100,000 final
transfers. A second copy on the same disk could be lost in the same way. No file and no pending transfer is affected, and the gateways still list what
they know.

**A wiped station forgets its drain.** In one history a drained station is wiped. In the other its drain is cancelled while it reaches no gateway, and
it is then wiped. Disk and store are equal in both, so one acknowledged command is lost. The station returns to service and has that recorded, which
risks no data.

**Pushes of a removed node id are recovered or stranded.** The removed node cannot be asked for its order, and its replacement may have continued the
stream, so a publication could overtake. Without the node's public key, its manifests cannot be verified at all. In both cases the data is kept, and a
problem names it.

**A gateway rejected its own event cursor.** This one is no limit any more. The catalog syncs each transaction since b1eccb5, and
`CatalogPowerLossTest.KeepsEveryCursorThatItHasReturned` checks that. The fleet check that showed it was not repeated.
