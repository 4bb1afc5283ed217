# Replacing the station of a plain-ltp satellite cut it off

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** After a second station was added and the first removed, the satellite had no contact until its restart.

**Cause.** A node opens a new plain-ltp link only when it starts, and the guard counted that link as usable.

**Fix.** The [guard of usable links](../catching-up.md#changes-that-no-introduction-repairs) refuses the removal.

**Cost.** It waits for the satellite's restart and report.

**Test.** `LastLinkChangesOnlyAfterTheSatelliteUsesAnother`.
