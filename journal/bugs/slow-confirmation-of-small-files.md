# The second copies of many small files were confirmed late

Found by the `copies` tester, a model. A regression of cbfa5e2.

**How it showed.** 1,000 files of 8 KB had two copies for 2 s of contact. Only half became evictable, and the next push was refused.

**Cause.** The [audit of a second holder](unconfirmed-second-copy.md) waited for a routine round, which covers 64 such entries every 0.5 s.

**Fix.** A complete second copy is audited at once, in the batches of due audits.

**Cost.** The uplink carries those replies as fast as files complete, with at most 2,048 outstanding for each holder.

**Test.** `test_second_copies_are_confirmed_before_the_pass_ends`.
