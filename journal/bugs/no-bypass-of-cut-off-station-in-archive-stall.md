# A cut-off station's data got no second copy while no gateway could publish

Found by the `copies` tester, a model. A regression of 29badd5.

**How it showed.** In a store outage, or with a full gateway disk, an idle node resent a cut-off station's 8 MB after 111 s instead of 7 s. Until then it could not evict, and refused a push.

**Cause.** A station whose gateway cannot publish was [never an alternative](bypass-during-archive-stall.md), although it can make two copies.

**Fix.** It is an alternative to a cut-off station, and still not to a slow one.

**Cost.** The link time of [that resend](bypass-resends-signalled-ranges.md).

**Test.** `test_cut_off_station_is_bypassed_while_no_gateway_can_publish`.
