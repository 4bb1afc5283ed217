# Concurrent pulls with one idempotency key became several transfers

Found by the `core` tester, a model, with no fault. Release 0.3.0 has it too.

**How it showed.** Four ranks of a job ran the same keyed `obt pull` in orbit, in a stream that had pulled a checkpoint before. They got four ids, and four files.

**Cause.** A key is indexed when its transfer's status is published. A pull delayed that until its base was linked, so requests in between found no transfer.
Pushes and ground requests have no such delay.

**Fix.** The status is published at once, and only the reply waits for the link. The reply to a repetition waits too, because its caller may then delete the base.

**Cost.** A repetition can wait for one link job.

**Test.** `SimulatedDeltaTest.ConcurrentPullsWithOneKeyAreOneTransferAndWaitForTheLinkOfItsBase`.
