# One station's full disk stopped the rebuild of second copies

Found by the `record` tester, a model.

**How it showed.** A later loss of the gateway's disk lost the push (`full_station_stops_copy_rebuild`).

**Cause.** The gateway waited without limit for the audit of each peer in contact. A node answers only after a commit.

**Fix.** It waits for 5 s.

**Cost.** A range that such a station holds may get a third copy.

**Test.** `SimulatedStoreFaultTest.StationThatAnswersNoAuditDoesNotStopARebuild`.
