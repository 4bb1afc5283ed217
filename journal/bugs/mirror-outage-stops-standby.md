# An outage of the mirror stopped standbys

**Found by** a model that tested the core.

**How it showed.** Checkpoints were published, and manual restores arrived, but the standby got nothing.

**Cause.** The keeper used the entry points of users' requests, which are confirmed only once the mirror has them.

**Fix.** It logs its orders and abandonments directly. They confirm nothing, and after a promotion it orders again.

**Cost.** None.

**Test.** `test_standby_needs_no_mirror`.
