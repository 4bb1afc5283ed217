# A changed link address cut off a satellite

**Found by** a model that tested changes of the fleet.

**How it showed.** The satellite heard the station, and answered to the old address. A changed `protocol` did the same.

**Cause.** Links are in a member's details, which introductions omitted.

**Fix.** Introductions carry the whole member in fragments. `ltp` and `compact` now change without a restart. `fleet apply` refuses to switch every link of a
satellite to or from `plain-ltp`, and to leave a silent station without any gateway address that it knows, unless it is forced.

**Cost.** Up to four more datagrams every 3 s for each end of a silent link. I first sent them every second, which by arithmetic fills an uplink of 10 kbit/s.

**Test.** `test_fleet_catch_up.py`, and `FragmentsChangeLinksOnlyWithTheFleetKeysSignatureAndNeverBack`.
