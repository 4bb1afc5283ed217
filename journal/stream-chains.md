# One chain for each process

## Problem

`stream-forks.md` describes the design of 0.2.0: a stream was one list of predecessor ids that every process of a node
extended, so a disk loss forked it. The gateway rebuilt the order from clock-derived ids, process tags, the plan and timeouts.
These faults were reproduced there:

| History | Result in 0.2.0 |
|---|---|
| A station holds `b` without a backhaul, and the node is wiped. | `c` overtakes after 30 s. The intact `b` then fails and blocks `d`. |
| A wiped node boots in 1970, accepts `b`, and reboots. | `b` fails as out of order. |
| Keys are rotated while `b` waits at a station, and the node is wiped. | No gateway ever accepts the manifest. |
| Two stations with the only copies are partitioned for 90 s. | The file is `failed`. |
| One push has a clock a year ahead. | Every later `submit_time` stays in the future, because ids had to ascend. |

## Design

`docs/disk-loss.md` has it. The guards are pure functions in `src/custody/order/`. The options below were compared by
counterexample, except where a figure is given.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do headers travel? | Inside each manifest until the chain is linked, and in a report during contacts | As signed documents of their own: stations would need a second kind of custody, and a manifest could outlive its header. |
| What does a survey return? | The last signed manifest of each stream and chain, in pages | Unsigned indices: a station could forge the order. Every manifest: each restart would move and verify the whole backlog. |
| When is a chain linked? | At its first report, with or without pushes | At its first push: a wipe before that left no sign, and the survey delayed that push. |
| How many decisions in a record? | A whole plan, once one header covers all undecided chains | One at a time: after a rollback two chains pass the guard, and linking the running one first excludes the other needlessly. |
| Adopt or exclude? | Adopt, unless a plausible clock vetoes it | Always adopting misorders a returned disk even with right clocks, which 0.2.0 did not. Always excluding fails the 1970 case. |
| Old signatures after a rotation? | Keep the retired public key, for manifests that a ground node relays | Trusting the station that verified it: any station could then forge a file. |
| Is a manifest behind the cursor new or a repetition? | Ask the catalog | Searching the log by id needs ascending ids. A list of skipped ranges grows with every boot. |

Pulls need no chain: see `pulls.md`.

## Cost

`publication_benchmark DIR COUNT 1 file` and `... streams=COUNT`, on tmpfs, once each on a loaded machine. CPU time for each file:

| Pending files | In one stream | Each in its own stream |
|---|---|---|
| 1,000 | 420 us | 430 us |
| 50,000 | 480 us | 390 us |
| 500,000 | 310 us | 420 us |

At most 256 streams stage or propose at once, an idle stream keeps only its cursor, and snapshots become rarer as they grow.

## What went wrong

**Recording passes.** A restart must not wait for a dead station, so the disk has to show that the node was running during
that station's planned passes. Writing a record for each pass grew an idle simulated fleet's heap by 0.8 MB in 1,800 passes, against
a limit of 256 KiB. One record a minute still gave 280 KB. One in five minutes passed, until each write also made three witnesses
store the disk's position (450 KB). Now a node that has been idle for 100 passes records only those that reach no gateway.

**A sign held back too much.** The first version stopped every unsurveyed chain, including those from before the loss.
It now stops only the chain with the sign and later ones.

**A sign came too late.** A rollback showed only when the node pushed to a stream whose base was behind, so other streams could
overtake first. A header now states how many pushes of the previous chain its disk has, and the gateway compares that with the cursors
at boot.

**An open contact is not an answer.** A station that kept its contact and ignored the query stopped an ordinary restart for
good. It now counts as silent after 10 s, which decides only whether the policy for silent nodes applies.

**Long queues hid their obstacle.** With hundreds of lost pushes, each gap showed only once it was first in its stream, and a run
of more than 64 abandoned pushes hid the gap before it. Every lost predecessor is now listed at once. Gaps without ids still show one at a time.

**The veto is visible.** Random seeds found a wipe with the clock 16 s behind, followed by a restart. The file went to
`recovered/`. No stored state distinguishes that from a returned disk, so the checker permits it: only for an excluded chain, and only
with a wrong clock or a second loss.
