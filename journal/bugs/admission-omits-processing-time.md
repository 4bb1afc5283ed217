# Admission left out the time to decode or copy a file, and unreported backlog

Found by the `record` and `stores` testers (models), on real processes; the backlog by the model that fixed them, in the simulator.

**How it showed.** With no fault, an admitted pull of 32 MB of text was 4.1 s late, and a checkpoint of 2 GB up to 8 s. In the first second of a burst
to a slow backhaul, `infeasible` pushes became `on_track`, and delayed an admitted one.

**Cause.** Admission allowed 1 s per GB after the last byte, and for a new pull only of its payload. bzip3 decodes 5 MB/s, and a directory store
copies a checkpoint from its base. Bytes that a station had acknowledged, but not yet reported as backlog, counted nowhere.

**Fix.** `estimate_processing_time()` adds both times. Admission counts acknowledged bytes as backlog until the station's next report.

**Cost.** ETAs are later, and tight deadlines are refused: 4 minutes more for a checkpoint of 40 GB in a directory store, and up to 8.4 s for a
compressed shard, also one that has only zstd. The rates are constants, so a slower machine can still miss a deadline.

**Test.** `ProcessingTimeTest`, and `SimulatedDeadlineTest`: `AdmissionAllowsTheTimeToDecodeText` and
`LateAndInfeasiblePushesDoNotDisplaceAnAdmittedOneAtAStation`.
