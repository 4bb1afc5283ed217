# A satellite with only crosslinks never learned a new plan

**Found by** a model that tested relays.

**How it showed.** With `transmit = "planned"`, it stayed silent once its last row had ended.

**Cause.** Only stations repeated plans in their beacons, and crosslinks ignored beacon payloads.

**Fix.** A satellite whose planned neighbor is silent requests that neighbor's signed part from a station, and repeats it in its beacons.

**Cost.** The part crosses the uplink once for each silent row and plan version, and then the crosslink at 2.3 kB/s.

**Test.** `test_fleet_catch_up_indirect.py`.
