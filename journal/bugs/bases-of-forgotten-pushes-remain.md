# The bases of forgotten pushes remain

Found by a sweep of simulator seeds (78016457 on e49bc30c), and traced by a model. The minimized history also fails on 4751058.

**How it shows.** An orbital node loses its disk, and the ground then publishes two of its checkpoints. Their publication records expire, and the only gateway loses
its disk. Their copies in `bases/` stay after a newer checkpoint is published. They only take space. Without either disk loss, 40 of 40 timings pass.

**Cause.** No node and no record knows those pushes any more, which is the limit `forgotten_fact`. A gateway removes only the bases of pushes that it knows to be final.
The checker excuses that if the orbital node lost its disk after the publication, but not before.

**Fix.** A base is written before its push is decided, so one without a record seemed to look like that of a pending push. But no pending push has a sequence number below that of a
visible checkpoint. Such a base now becomes a candidate, which its orbital node and every ground node must release as usual. It could be the last copy of a file that the store has lost too,
so the file at its sequence number must have its SHA-256.

**Cost.** Each scan of that stream reads the file, until the base is removed. If the file is gone, the base stays.

**Tests.** `BaseHistoryTest.BasesOfForgottenPushesAreRemoved` and `test_base_without_a_record_stays_if_it_is_the_only_copy`. The checker's exemption was not widened.
