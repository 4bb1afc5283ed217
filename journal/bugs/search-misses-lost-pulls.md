# The search for lost pulls missed some

The `core` tester, a model, once saw 124 pulls stay `visible` after their node had lost its disk. The `record` tester, a model, repeated that
(`late_outcomes_stay_visible`). Another model found the second cause by reading.

| How it showed | Cause | Fix |
|---|---|---|
| A cut-off station delivered the lost disk's outcomes after the search. They kept their paths, and `obt wait` exited with 0. | Only a boot started a search. | So does the outcome of any pull whose ticket is older than the boot's first report. |
| The new disk published over 64 prefetched pulls before it reached a gateway. Older pulls stayed `visible`. | The search ended at the first batch that the node knew. | It asks about every outcome that was logged since the node's last report, up to 1,024 records. The gateway keeps that index on its disk. |

**Cost.** After a boot, or a restart of the gateway, 32 bytes of messages and one read of the log for each pull that was pending then. A gateway with a new disk,
or one that takes a node over, reads up to 1,024 records once. Its journal has a new record, which 0.3.0 ignores.

**Tests.** `SimulatedPullCommandTest.OutcomeThatArrivesAfterTheSearchIsListedAsLost` and `PullsOfANewDiskDoNotHideALostOne`.
