# The delta of an abandoned missing file stayed on the ground

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** A station listed it as `forwarding` for good (seeds 7015516, 7037947).

**Cause.** Keeping it is right while its base may return, but the simulated operator never abandoned the file. That hid a fault: the abandonment
reached only the catalog's database, so it released nothing.

**Fix.** A gateway that waits for the base of a missing file reads its status again, and releases the delta once it is abandoned. A station whose
gateway has the whole file says so. The simulated operator abandons a missing file once, and only if a gateway reports `base_missing` for it.

**Cost.** None.

**Test.** The histories `missing_delta_without_base*`.
