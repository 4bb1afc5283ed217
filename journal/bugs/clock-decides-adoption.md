# A wrong clock made an old file the newest, or kept a file from an empty stream

The `losses` tester, a model, noticed that [an earlier fix](decommission-outlasts-return.md) let the clock adopt a chain, and saw the second row. A model then
showed the first on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A new disk started with its clock behind, while a decommissioned station held an older push. The station returned, and the node restarted with the right time. The older file was published last. 0.3.0 recovers it. | A chain of a lost disk was adopted if the head's survey had not found it and the clock dated it later. | That rule is gone. It stood in for a proof that only the gateway's memory had, so the gateway now logs the node's report while a survey delays the link. |
| A push on a new disk whose clock was a day behind, followed by a restart before the first contact, was `recovered` although its stream had no other file. 0.3.0 does the same. | The clock's veto excluded the whole chain. | It makes the adoption conditional. The chain enters each stream in which no push that the ground knows can be later than its own. |

`stream_order.pml` has the conditional adoption. It chooses freely between the two kinds, so it covers every clock, and asserts that no file of a conditional one
is ever late.

**Limit.** If that stream does have a file of the other disk, the push is still `recovered`. Two histories leave the same bytes on every node: (1) disk A
publishes `a`, then disk B accepts `b` with its clock behind; (2) disk B accepts `b` with the right time, A replaces it and publishes `a`, then B returns. Publishing `b`
in the second would make an older checkpoint the newest (`SimulatedDiskLossTest.PushOnADiskThatComesBackIsNotPublishedLate`).

**Open.** The `clocks` tester, a model, showed the price of the second fix. If A has a push that has not reached the ground, and B returns for one pass, B's older file is
published, and A's is `recovered` when A returns again. 0.3.0 recovers B's instead. No rule avoids that without breaking another history:

| History | Needs |
|---|---|
| 1. B accepts `b`. A replaces it and accepts `a`. B is mounted for one pass, and A returns. | `a` is visible, and last. |
| 2. A accepts `a`. B replaces it with its clock behind, accepts `b`, and restarts with the right time for one pass. A returns. | `b` is visible, and last. |
| 3. As 2, but A is destroyed. | `b` is visible, without waiting for A. |

All three leave the same bytes on every reachable node until A returns, and 1 and 2 do for ever. So 3 requires that `b` is published. Publishing `a` after it would then make an older
checkpoint the newest in 2. The gateway recovers `a`, which keeps the file and every order. `test_old_disk_that_returns_briefly_displaces_no_newer_push` runs history 1, and
is expected to fail. `test_returning_disk_does_not_overtake_a_new_one_whose_clock_was_behind` runs 2 and 3.

**Cost.** Up to one more record for each disk loss. A file that crossed only passes without an uplink between two disk losses is `recovered`, as in 0.3.0. If
its node is decommissioned instead, it waits for that node or for `abandon --predecessors`, as its reason says. A gateway of 0.3.0 reads a conditional adoption as
an exclusion.

**Tests.** `tests/system/test_chain_order.py`; `ChainPlannerTest.NoClockAdoptsAChainOfALostDisk` and `LoggedReportLinksAChainBetweenTwoDiskLosses`;
`StreamOrderTest.*ConditionalAdoption*`.
