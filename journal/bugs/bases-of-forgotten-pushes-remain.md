# The bases of forgotten pushes remain

**Open.** Found by a sweep of simulator seeds (78016457 on e49bc30c), and traced by a model. The minimized history also fails on 4751058.

**How it shows.** An orbital node loses its disk, and the ground then publishes two of its checkpoints. Their publication records expire, and the only gateway loses
its disk. Their copies in `bases/` stay after a newer checkpoint is published. They only take space. Without either disk loss, 40 of 40 timings pass.

**Cause.** No node and no record knows those pushes any more, which is the limit `forgotten_fact`. A gateway removes only the bases of pushes that it knows to be final.
The checker excuses that if the orbital node lost its disk after the publication, but not before.

**Why it is not fixed.** A base is written before its push is decided, so one without a record looks like that of a pending push, which a delta may need.
No fix was tried, because a wrong removal could lose that delta.

**Test.** `OpenHistoryTest.KnownIssueBasesOfForgottenPushesRemain` is expected to fail. The checker's exemption was not widened.
