# A new `listen` cut off a satellite

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** The stations sent to the new port at once, and nothing listed a problem.

**Cause.** A node takes `listen` only from its cluster file, and no guard knew that.

**Fix.** The [guard of usable links](../catching-up.md#changes-that-no-introduction-repairs) refuses it, unless the stations use another address.

**Cost.** The change takes two applies, or `--force`.

**Test.** `SatelliteChangesListenOnlyBehindAnotherAddressAndAForcedChangeCanBeReverted`.
