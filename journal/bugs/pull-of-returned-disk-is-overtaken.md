# A pull on an orbital disk that returns follows a later pull (open)

Found by a model that reviewed an exemption of the simulator's checker.

**How it shows.** Disk A accepts pull 1, which gets no ticket. Disk B replaces it and accepts pull 2, which reaches the ground. A is mounted again. Its inbox
then gets pull 2 before pull 1. Both are intact, but the older request has the higher sequence number, and nothing marks it.

**Cause.** The ground receives the same requests if B came first, was wiped, and A is the new disk. There pull 2 must go first, and that is the ordinary disk loss.
Only the node's clock differs between the two histories.

**Fix.** None was built. The clock could veto, as it does for [pushes](clock-decides-adoption.md): refuse a lost pull that is dated after one of the current disk.
A new disk whose clock is behind would then have its lost pulls refused, and that fault is more common than the return of an old disk.

**How to avoid it.** After an old disk returns, abandon the stream's pulls, and pull again.

**Test.** `OpenHistoryTest.KnownIssuePullOfAReturnedDiskFollowsALaterPull`, which is expected to fail.
