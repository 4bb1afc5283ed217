# A decommission sent intact pushes to recovered/, failed them, or had no effect

Found by the `recovery` tester (`decommission_sends_later_pushes_to_recovered`, `decommission_outlasts_pass_without_uplink`,
`decommission_has_no_effect_during_upgrade`) and the `status` tester (the second row), models, at the start of the round.

| How it showed | Cause | Fix |
|---|---|---|
| After a disk loss and a decommission, every push of the returning node was `recovered`. | The decommission counted as the end of the process, so its chain was excluded. | The chain stays undecided, and its reason names the command that excludes it. |
| A file was `recovered` after two disk losses, although its stream had not continued. | Only a wiped gateway knew that its process had heard of the head. | The log keeps that report. The first fix [used the clock](clock-decides-adoption.md). |
| A new push was `data_lost` after a pass without an uplink. | Only a chain report ended a decommission, and that needs an uplink. | A station that [hears the node later](clock-skew-ends-decommission.md) ends it too. A manifest would not do, because it may be days old. |
| A gateway of 23e9e9e ignored the command. | That build reads no command log. | `decommission`, `rm`, `prune` and `archive accept` are refused while such a gateway runs. |
| A replacement started as decommissioned, and a renamed node did not stay so. | The log named only the node's name. | It has the id too. |

**Cost.** Commands have one more field, which 0.3.0 ignores.

**Tests.** `ChainPlannerTest.DecommissionExcludesAChainOnlyOnRequest`; `SimulatedCommandTest.PassWithoutAnUplinkEndsADecommission`
and `PushesResumeIfASatelliteReturnsAfterADiskLossAndADecommission`; `tests/system/test_service_states.py`. The refusal needs a build of 23e9e9e, which the
suite lacks, so only the tester's script shows it.
