# A pull on an orbital disk that returns follows a later pull

Found by a model that reviewed an exemption of the simulator's checker.

**How it shows.** Disk A accepts pull 1, which gets no ticket. Disk B replaces it and accepts pull 2, which reaches the ground. A is mounted again. Its inbox
then gets pull 2 before pull 1. Both are intact, but the older request has the higher sequence number, and nothing marks it.

**Cause.** The ground receives the same requests if B came first, was wiped, and A is the new disk. There pull 2 must go first, and that is the ordinary disk loss.
Only the node's clock differs between the two histories.

**Fix.** The node refuses pull 1, in both histories, unless its running process accepted it: see [the decision](../refusing-unproven-pulls.md).

**Test.** `SimulatedPullTest.PullOfAReturnedDiskIsRefusedAfterALaterOne`.
