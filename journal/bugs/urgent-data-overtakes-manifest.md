# A second priority change had no effect while its push was being sent

Found by the `returns` tester, a model (`second_priority_is_delayed`). 0.3.0 has it too, and it takes no fault.

**How it showed.** `obt priority` on the ground exited with 0, but the satellite kept the previous priority until the push or the contact ended.

**Cause.** The first change revised the manifest and raised the push's rank. The manifest was already in the link's queue, so every later fragment of its own push
overtook it. The ground kept the old revision, and the satellite ignores a command that is based on one. Any manifest or plan in that queue could wait in the same
way, for the whole length of an urgent transfer.

**Fix.** An urgent bundle overtakes only fragments. Queued documents inherit its urgency.

**Cost.** An urgent fragment can wait for the documents among the 50 ms of queued bundles.

**Test.** `SimulatedPriorityTest.EachChangeTakesEffectDuringTheContact`.
