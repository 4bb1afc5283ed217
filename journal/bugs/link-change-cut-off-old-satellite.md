# A changed link cut off a satellite of 0.5.0

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** After a link's address, its protocol or `transmit` changed, it never got the contact for its upgrade.

**Cause.** That release takes none of them from an introduction, and no guard considered the release.

**Fix.** A node's summary now says that it takes them. The [guard of usable links](../catching-up.md#changes-that-no-introduction-repairs) refuses such a change for any other satellite.

**Cost.** That includes one that has not reported.

**Test.** `SatelliteOfTheOldReleaseKeepsItsLinkAndItsPlans`.
