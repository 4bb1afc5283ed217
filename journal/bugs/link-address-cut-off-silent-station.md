# A silent station behind a NAT missed the new address of its link

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** The apply succeeded, and the station had no contact after its return.

**Cause.** The guard ignored addresses in `[[links]]`.

**Fix.** The [guard of usable links](../catching-up.md#changes-that-no-introduction-repairs) covers them.

**Cost.** That refusal.

**Test.** `SilentStationKeepsTheAddressOfAGateway`.
