# A node refused deadlines behind a push that blocked nothing

Found by the `urgency` tester, a model. All four are regressions of [an unreleased fix](lost-push-blocks-stream-unnoticed.md), and each refused a push with `--if-infeasible refuse`.

| How it showed | Cause | Fix |
|---|---|---|
| The documented repair of a lost push, a push of the same file, was refused. | The node did not know the lost push's content. | The notice has its SHA-256. A push of that file is admitted, and ends the blockage on the node. |
| A push that had waited for a silent station was called lost once it was visible, until the next notice. | A final push leaves the ledger too. | A push with a final status blocks nothing. |
| After a failover to a gateway of 0.3.0, a blockage never ended. | That release sends no notice that withdraws it. | The node drops the blockages of another gateway than the one that it reports to. |
| A failed push that its stream had continued without blocked every deadline. | The gateway named every failed push. | It omits a superseded one. |

**Cost.** 32 bytes for each stream in a notice. Behind a failed push, the refusal comes after the upload, because it needs the digest.
If the repair is abandoned, the node admits deadlines until the next notice.

**Tests.** `SimulatedDeadlineTest.RepetitionOfALostPushIsAdmitted`, `VisiblePushBlocksNoDeadline` and `SupersededPushBlocksNoDeadline`. The failover needs a gateway of 0.3.0, and was checked only with the tester's script.

**A second lost push.** A notice named only a stream's oldest lost push. The `repairs` tester, a model, showed that its repetition was admitted although a second lost push then blocked it,
as in 0.3.0. A notice that also named the newest failed with three, as the `releases` tester, a model, showed. It now names the five oldest, in about 55 bytes each, and no repair ends the fifth if there are more.
So after six or more lost pushes, deadlines are refused until the notice that follows their repair. The tests are `RepetitionIsRefusedBehindASecondLostPush`,
`DeadlinesAreAdmittedOnceBothLostPushesAreRepeated` and `NoDeadlineIsAdmittedWhileOneOfManyLostPushesIsNotRepeated`.
