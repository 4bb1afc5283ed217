# A restore stayed `failed` after its push was abandoned

Found by a model that tested the core.

**Cause.** The replies for a missing file and for an unknown push have one revision, so the second replaced nothing.

**Fix.** The gateway keeps the second, and answers the node's report of its stalled pull with an offer that says so. New revisions would
have had to be ordered with those that 0.5.0 has stored.

**Cost.** None.

**Test.** `test_restore_of_a_pending_push_is_refused_after_its_abandonment`.
