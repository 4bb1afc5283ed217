# Comparing with an older binary

**Problem.** Each benchmark covered one path, so a change of a default could slow another unnoticed.

`benchmarks/compare_binaries.py` lets each binary start its own lab clusters, because cluster files differ between versions. It alternates
which runs first, and compares medians. A difference must exceed both 10% and the metric's resolution, such as 20 ms for a command:
CPU time has ticks of 10 ms, and a lost packet costs a repair round. One run on a loaded machine listed seven regressions, none of which
three runs on an idle one confirmed.

325cf93 against 23e9e9e, with `--megabytes 400` on an idle machine; three runs of transfers, and two of the other groups:

| More than 10% worse | 23e9e9e | 325cf93 | |
|---|---|---|---|
| Payload of a text shard that is pulled at once, MB | 2.15 | 3.32 | Its `put` fell from 3.2 to 0.5 s: the slow compression now follows it. |
| Gateway's peak MiB | 171 | 213 | Cause not examined |
| Idle gateway's MiB | 25.7 | 29.2 | Cause not examined; the target is 40 |
| Restoring a checkpoint that arrived as a delta, CPU s | 1.08 | 1.21 | Restores were rewritten afterwards |
