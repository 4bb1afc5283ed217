# Faults that cost time; three are open

Known from the journal, and listed by a model that read it at the start of the round. None loses data or gives a wrong answer.
The tests are in `tests/system/test_degraded_passes.py`.

## Fixed

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A node whose clock was 30 s off wasted a short pass without an uplink. | It sent blind by its own clock. | It also uses the windows by the clock of the last two stations that it heard, [if they agree](station-clock-shifts-blind-pass.md). With one station it is open. Replacing its own would let one station's wrong clock waste passes. | It transmits in both windows, and sends the shifted one's ranges again. The offset is not stored, and `transmit = "planned"` ignores it. |
| A gateway with a slow disk kept its nodes while it spilled or held over 256 MiB. | The probe's commit waited for the store, and idle data counted as load. | The probe commits locally. Load is what was stored in about 30 s, is complete, or is being freed. | Under more load, a commit must still take 3 s. |

## Open: an uplink of 9.6 kbit/s with a deep buffer is planned at 20 Mbit/s

With a pull waiting, the station fills the buffer before its first report. The contact closes after 2 s, and the node sends blind. Its test is an expected failure.

A slow start was built: an uplink may have four unreported packets, and more for each reported one. No growth met both requirements, so it was not kept.

| Packets added for each reported one | The contact stays open | `EfficiencyTest.FillsBothDirections`, which requires 0.955 |
|---|---|---|
| No limit | 0 of 20 seeds | Passes |
| 1 | 1 of 1 | 0.941; three more tests fail |
| 4 | 20 of 20 | 0.952 |
| 8 | 6 of 20 | 0.953 |
| 32 | 0 of 1 | Passes |

A growth of 4 is a fix if that cost is accepted. It was not run on real processes.

A second attempt allowed four packets, and two more for each 1,400 reported bytes. It ended the limit once one report covered 3,000 bytes. Every link test passed unchanged, but
the contact stayed open in only 15 of 16 seeds. It was not kept, because it also delays the first pull of every contact by one round trip.

## Open: 500,000 pending transfers

A whole schedule, a custodian's restart or a key rotation blocks the event loop, and a contact may close once. Virtual time does not show it, so
`KeyRotationTest.KnownIssueOneCallbackSignsEveryPendingManifest` counts the signatures of each callback. No fix was tried. Signing in batches must also
withhold each manifest until it has its new signature.

## Open, without tests

- One run of the 40 GB gateway benchmark [timed out](../part-staging.md). It was not repeated: the machine had 57 GB of free disk.

Two more entries are limits of estimates, not faults:

- One of 11,759 admitted deadlines was missed when a burst of loss hit the end of a pass. No finite margin excludes that, and the transfer was shown as `late`.
- Seeds 271 and 1579 of the rate recovery test use 0.9 of the link, so the rate has recovered. They miss only the second bound, on whole bundles that end within 2 s.
