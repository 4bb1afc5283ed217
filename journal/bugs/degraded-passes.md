# Open: faults that cost time

Known from the journal, and listed by a model that read it at the start of the round. None loses data or gives a wrong answer.
No fix was tried. The first three have expected failures in `tests/system/test_degraded_passes.py`.

| How it shows | Cause | What a fix needs |
|---|---|---|
| An uplink of 9.6 kbit/s with a deep buffer is planned at 20 Mbit/s, and a pull waits. The contact closes after 2 s, and the node sends blind. | The station sends at the planned rate until its first report, and feedback queues behind that. | A slow start, which would cost time in every pass |
| A node whose clock is 30 s off wastes a short pass without an uplink. | It sends blind by its own clock. | An offset that is learned from stations, whose clocks can be wrong too |
| A gateway with a slow disk keeps its nodes while it spills or holds over 256 MiB, until a commit takes 3 s. | Its own load or the store can explain slow commits. | The disk's latency apart from both |
| With 500,000 pending transfers, a whole schedule or a key rotation blocks the event loop, and a contact may close once. | Each is one callback. | Incremental versions. There is no test: virtual time does not show it. |

Two more entries are limits of estimates, not faults:

- One of 11,759 admitted deadlines was missed when a burst of loss hit the end of a pass. No finite margin excludes that, and the transfer was shown as `late`.
- Seeds 271 and 1579 of the rate recovery test use 0.9 of the link, so the rate has recovered. They miss only the second bound, on whole bundles that end within 2 s.
