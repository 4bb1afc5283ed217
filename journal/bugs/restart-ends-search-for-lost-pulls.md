# A restart ended the search for lost pulls

Found by the `core` tester, a model (`keep_lost_pulls_visible`). After an orbital disk loss, 790 pulls stayed `visible`, and their paths held other files.

**Cause.** The search was only in the gateway's memory. The next process began at the newest pulls, which the node had, and stopped.

**Fix.** A search that finds a loss leaves a marker in the store, and any gateway repeats it. That costs one more pass over the lost pulls.
The `clocks` tester, a model, showed the same for a disk that returns (`keep_found_pulls_lost`). A repetition now passes the corrected pulls, if necessary through the whole log.

**Test.** `test_search_for_lost_pulls_outlasts_its_gateway`.
