# A keyed data set was delivered again after a restore of the store

Found by a model that tested the core. It took a later loss of the gateway's disk.

**Cause.** An outcome that the store had lost was logged again from its ticket's request, which has no content. A visible pull without
content counts as replaced.

**Fix.** Every proposed outcome takes the content from the final status if it has none.

**Cost.** None.

**Test.** `test_outcome_that_is_logged_again_keeps_its_content`.
