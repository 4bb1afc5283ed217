# A restarted station did not offer the loaded plan

Found by the `operator` tester, a model (`restarted_station_withholds_plan`), in a fix of this release.

**How it showed.** After `plan load` and a restart of the station, an orbital node without a loaded plan kept its plan file in every contact.

**Cause.** The station sends each offer once in a contact. After a restart, an offer to a node with version 0 equalled the default value that stood for "none sent".

**Fix.** The first offer of a contact is always sent.

**Cost.** None.

**Test.** `test_restarted_station_offers_the_plan_to_a_node_without_one` in `test_plan_recovery.py`.
