# A rule deletes only from a proven store, by more than one clock

**Problem.** Retention began 5 s after a start, from whatever the store and the local clock said. A restored store brought back a removed rule, and a clock that was a year ahead expired new files.

**The store.** Stations hold receipts of every log, four of them for each. `DeletionGate` lets rules and `prune --vanished` run once the store has matched enough of them in this process.

| Option | Verdict |
|---|---|
| Suspend the rules of any store that `archive copy` has written | It misses snapshots, and would stop retention after each move. |
| Wait for every station after every start | One dead station would let the store fill after a routine restart. |
| An old disk waits until at most three stations, and not all, are silent. A new disk beside existing files waits for all. | Chosen. The first has its own receipts, and must have heard one of each log's four witnesses. |

`obt archive accept` or a decommission ends the wait, which is listed as `retention_suspended`. A `prune` that states its own rule waits only on a new disk, so that a gateway without stations can still free its store.

**The clock.** A monotonic bound would not catch a machine that boots with a wrong clock. So a file's age is measured by the earlier of the gateway's clock and the lower median of the clocks that other nodes report. Offsets of up to 5 s
count as none. A put takes the later of the two as its time.

**Costs.** `--older-than` fails after 10 s on a gateway that has heard no node since its start. While half of the other nodes' clocks are behind, files expire late, and `clock_skew` is listed. An inbox has no second clock; its originals are in the archive.

**Tests.** tests/system/test_deletion_view.py.
