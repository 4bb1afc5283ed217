# A node did not learn that a lost push blocked its stream

Found by the `record` tester, a model (`deadline_admitted_behind_lost_push` and `manifest_wait_has_no_problem`). 0.3.0 has both.

| How it showed | Cause | Fix |
|---|---|---|
| After a disk loss, deadlines behind a `failed` push of the old disk were `on_track` until they were late. | A gateway sent verdicts only on pushes that the node knew. | Its answer to a chain report names each stream's oldest blocked push. The node admits no deadline behind it, and shows that reason. |
| After the operator had abandoned that push, the stream waited for `abandon --predecessors`, and no node listed a problem. | `waiting_for_manifest` raised none. | It raises `stream_awaits_manifests`, and blocks deadlines in the same way. |

**Cost.** New fields in `ChainReport` and `ChainNotice`, which 0.3.0 ignores. A notice names up to 64 streams. The node keeps it until its next contact or restart, so it refuses such deadlines
between contacts even if the operator has already released the stream.

**Tests.** `SimulatedDeadlineTest.NoDeadlineIsAdmittedBehindAFailedPushOfALostDisk` and `WaitForLostManifestsIsAProblemAndAdmitsNoDeadline`.
