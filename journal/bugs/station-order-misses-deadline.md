# A station forwarded in another order than admission assumed

Found by the `record` tester (a model), on real processes.

**How it showed.** On a backhaul slower than the downlink, an admitted push was 2.3 s late with no fault. Small pushes that were due in an hour
overtook it, or ordinary pushes overtook its predecessor.

**Cause.** A station gave all deadlines one rank, also late ones, and predecessors inherited nothing. Ranges that were read ahead also kept their old
rank after a change of priority.

**Fix.** `UrgencyTable` orders by priority and deadline, with inheritance. Plain earliest deadline first would let an infeasible push displace an
admitted one, and the station does not know which is which. Revising the manifest for each change of admission would cost a signature and link time
for each queued push. So a file counts as due no earlier than the station would forward it in the order of arrival, which is the order that admission
assumes.

**Cost.** About 300 bytes of memory for each push at a station. A small push with a deadline that its turn does not meet can wait behind a large one
with an earlier deadline, where it had a fair share.

**Test.** `SimulatedDeadlineTest`: `StationForwardsTheEarliestDeadlineFirst`, `PredecessorInheritsPriorityAtAStation` and
`LateAndInfeasiblePushesDoNotDisplaceAnAdmittedOneAtAStation`.
