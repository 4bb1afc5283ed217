# Which stations a survey waits for

## Problem

After a sign of a disk loss, a survey waited for every ground node, even one that had never run. At 99.5% availability, one of 256 stations is down 72% of the time.
And each first contact asked all 287 other ground nodes, while each reply evaluated every open survey.

## What cannot be had

A station that is down looks like one that is cut off. If a cut-off station may take any satellite's data, every silent station must be awaited. So skipping a station needs a
rule that the station obeys while it is alone, and some custody has to be refused. We refuse as little as we could find a way to: only in an unplanned contact, while neither the
store nor any node that the survey awaits can be reached.

| Option | Outcome |
|---|---|
| Skip the stations that have never been heard | Not built. It passes the first test, helps no real fleet, and is wrong if that station is cut off. |
| Skip those without a planned pass since they fell silent | Not built. A clock would let a file overtake. |
| The satellite promises to use only some stations | Not built. It forgets the promise with its disk, and 0.4.0 makes none. |
| A set for each satellite in its publication log | Not built. A station's plan would need appends to thousands of logs, on 32 owners. |
| One record for each station, written before it takes custody | Chosen. Only a survey that has found a silent station reads one. |

## Outages

Planned contacts need no record, because the plan file is on both sides. A second holder needs none either: the sender keeps the manifest and is awaited. An unplanned contact
needs a witness that is awaited. We first had witnesses keep and forward each pair. One counter replaced that: a witness counts as having lost its disk. After any such loss the
store's generation rises, all records lapse, and the live stations write theirs again. A silent one is then awaited, as before this change.

| What counts as a loss | Outcome |
|---|---|
| Any restart of a ground node | Not built. It has no gap, but with 288 nodes most long outages would see a restart, and the gain would be gone. |
| Another disk, or a rollback that a peer notices | Chosen |

So one gap remains. A station copies a manifest during an archive outage, and is rolled back to a state that no peer has seen it leave. The second holder stays silent and
the satellite loses its disk. The file then goes to `recovered/`. That history leaves the same bytes as a plain restart of the station.

## Wrong guesses

- We took data at once and held back only manifests, since a survey needs only those. A test showed a station acknowledging data for seconds after it was cut off. Both now wait.
- Two existing histories had no plan for the station that took custody. A satellite without any planned contact is now in every scope.
- `models/custody_scope.pml` first had a flag for "the tag has changed", and its counterexamples were the flag's: two disk losses need numbers. With them it holds, and fails without each of 11 guards.

## The cost of surveys

A survey without a sign of loss now skips the stations whose announced scope lacks the node, and counts as partial. Each survey has its own timer, and evaluates at most every 50 ms.

| One run each, on a loaded machine | Before | After |
|---|---|---|
| `GroundSurvey` and its look-ups of decommissions, in `perf` samples of the first 240 s of `simulated_4096` | 16% | 0.2% |
| A push after a disk loss, while a station that is in no plan is down | Blocked until it starts | Visible within 1 s |

The two changes to the survey were measured together.

## What remains

The gain follows the plan. A station whose plan has 65% of the satellites blocks 65% of them, with crosslinks all, and a silent gateway blocks all. A scope of only the next few
hours of passes would cut that to about a tenth, but a cut-off station would then refuse planned contacts, so it was not built.
