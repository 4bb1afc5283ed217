# The checker excused more than the four limits

Found by the `journal` tester, a model, by reading the checker.

| Excused before | Now |
|---|---|
| A misorder, after any restore | The fault must have removed a commit with a chain update from that node's log. The simulator compares the records before and after each fault of the store. |
| A lost outcome, request or command, after the loss of any record | The fault must have hit the log of that node and direction, or for a command the command log. |
| `recovered` and overtaking, after any two disk losses, or a loss and a clock error at any time | All those faults precede the outcome. The accepting process has ended, and the fleet had no time to converge between that and the other loss. |
| A misorder after any rollback that reverted a loss | Its snapshot must be later than the submission. |
| Every bypass, because provisional ranges are not traced as acknowledged | A repair of ranges that a station has signalled needs a fault of that station, or loss on the ground links. |
| Acknowledged ranges of a pull, for 2 s after a station's pause | No exemption. |
| All staged objects or all bases after an error | They must be gone after the nodes' periodic cleanups have run once. |
| All bases and chunks, if one file was missing | Only the bases of its stream, and its own chunks. |
| Chunks, if the gateway and the source had ever lost a disk | The source has lost a disk, and no running orbital or archive node knows the transfer. This also covers a destroyed gateway, which failed before. |
| A missing second copy, unless a station and a gateway had unlimited storage | Only if no station has room for four times the pending bytes. |
| Any gap in a stream with one forgotten outcome | One number for each abandonment and loss. |
| A failed pull at any time after its shard was absent | Only until the fleet has converged after the put. |
| A failed restore of a push, after the loss of any record | The fault must have taken that push's file, or hit its log after its publication. |
| A forgotten outcome, if a gateway had ever been decommissioned, or was partitioned at the publication | That gateway must still be down, or have been stopped. |
| The abandonment of a missing delta with the problem `base_missing` | A fault must have taken its base from the store. |
| Every signal after 2 GiB of audits | Audits continue at doubling intervals. |

The sweeps also showed four errors in the other direction.

| False violation | Fix | History |
|---|---|---|
| A node that dropped an entry without a manifest or data "released its copy". That also used up the file's only audit. | The first real release is audited. | None |
| `streams_await_report` was "false" while it named a destroyed gateway that was not yet decommissioned. | It is true after a loss of records while the named gateway is down, until 30 s after its decommission. | `streams_await_destroyed_gateway` |
| A pull had to match a version of its shard that was first listed after the file had appeared. | Only earlier listings count. | `replaced_shard_listed_after_its_pull` |
| The simulated repair of a shard threw, after a restore had removed its directory. | The repeated put repairs it. | `restore_before_repair_of_lost_shard` |

**Cost.** Each fault of the store reads its logs twice.

**Tests.** `PromiseCheckerTest`: `OrderIsForgottenOnlyWithNodeGatewayAndStore`, `BypassNeedsAFaultOfTheStationThatSignalled`,
`RecoveryNeedsANewDiskAWrongClockAndARestartBeforeIt`, `ForgottenOutcomeExcusesOnlyItsOwnLogAndNoFurtherGap`, `DetectsPullResentByAnotherStation` and
`DetectsCopyThatIsNotRebuilt`. The leak, release and durability audits have no unit test.
