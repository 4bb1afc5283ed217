# `verify` failed for a file that another gateway had abandoned

Found by the `operator` tester, a model. Release 0.3.0 passed the same script.

**How it showed.** After a restore, `obt abandon` of a missing file succeeded on one archive node. `obt verify` on another reported that file for seconds afterwards.

**Cause.** A listing read new deletion records only if a visible file was absent, and a missing file is not visible.

**Fix.** It also reads them while the catalog has a missing file. An error in that read does not fail the listing.

**Cost.** One more store request for each listing while a file is missing.

**Test.** `test_verify_passes_after_another_gateway_abandons_the_missing_file`.
