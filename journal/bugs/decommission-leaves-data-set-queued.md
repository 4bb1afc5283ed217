# Pulls without a ticket stayed `queued` after a decommission

Found by a model that tested the core.

**Cause.** Their derived status had a fixed state.

**Fix.** It is `failed` for a decommissioned node, in listings, lookups and counts.

**Cost.** None.

**Test.** `test_decommission_fails_the_waiting_pulls`.
