# Where second copies go, and who rebuilds them

## Problem

Two faults had one cause: only a station without a gateway made copies, and only to the first station that answered.

- An orbital node evicted part of a file, and the station was wiped. The gateway kept the only copy until the file was complete,
  and wiping it then lost the file.
- With the archive down, stations copied to a neighbour with a thin backhaul. Orbital nodes could not evict, and refused pushes.

## What a gateway rebuilds

| Option | Why not |
|---|---|
| Ranges that a station once pinned and has lost | The gateway may never have heard of the pin, and a new owner has no history. |
| Every range without a second ground copy | A file larger than its station would be copied back over the backhaul with no fault at all. |
| **The same, except ranges that a station says it evicted unpinned** | Chosen. It needs no history, and a station that forgets makes it err toward copying. |

The gateway takes each stored fragment as its sender's claim, so the normal path sends no extra message. It audits before it
copies, because a crash can lose such a claim. Evicted ranges stop counting once the orbital node says that it lacks them.

With a station wiped at 9 s and the gateway at 14 s, a 50 MB push failed before, and is now visible, with nothing sent twice
from orbit (real processes).

A sweep found one mistake: an eviction was not traced as a shrunken claim, so a later rebuild looked like a needless resend.

## Which stations get the copies

Scoring stations by rate times free storage was rejected on paper: a slow station with a large disk wins. Instead stations are
ordered by free storage and added while the backlog exceeds 250 ms of their rates. Each link takes the next range when it has
room, which divides the bytes by the true rates without estimating them.

Simulated, with four stations, one of them at 2 Mbit/s and the rest at 60, and each in turn as the thin one:

| Refused of 52 | The thin station has no passes | It has a quarter of them |
|---|---|---|
| First station that answers | 16 to 38 | 24 to 36 |
| With both changes | 0 | 0 |

The first attempt to reproduce this refused nothing. The old choice depended on who answered first, so the thin station must
also be the nearest. In that first attempt, with equal delays, both versions refused 3 when the thin station had passes: data
that lands there cannot get a second copy in time. So the rule that withholds data from a thin backhaul now also applies in an
outage, with the rate of the copies.

That second change first cut the downlink efficiency from 0.94 to between 0.62 and 0.76 even without passes over the thin
station. Stations reported the rate to the first station that answered, before they had added the others. They now report only
after half a second with no station left to add, and a node withholds only when its storage is half full. Efficiency is 0.94
again in that case, and 0.66 with passes over the thin station: idle link time is the price of refusing nothing.

## Naming the second holder

An orbital node evicted on a station's old replicated claim after it had heard that the second copy was gone (seeds 92000510
and 94001061). Cancelling claims after any reported loss misses a holder whose copy the node never knew of, and a delayed
signal restores the claim. So the claim names its holders, and only a holder's own signal cancels its report of a loss.

One name for each holding raised the feedback of a long idle queue to 1.208% of the uplink, above its test's 1.2%. Holdings
with the same holder now share one item.
