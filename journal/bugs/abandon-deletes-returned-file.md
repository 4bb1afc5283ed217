# `abandon` deleted a file that had just returned

Found by the `operator` tester, a model (`abandon_deletes_returned_file`). It also said that the file was visible.

**Cause.** The request read the status twice, and acted as `rm` on the second.

**Fix.** It deletes by the status that it has checked. The deletion of a missing file names no object.

**Test.** `test_abandonment_never_deletes_a_file_that_has_returned`, which detects the race only with high probability.
