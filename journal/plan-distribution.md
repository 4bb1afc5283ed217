# Distributing parts of a plan

## The problem

Every load sent every station the whole plan and every gateway's signature for every satellite: 4.0 MB and 39 MB of journal writes for 340,000 rows at
1,024 x 128 x 8, and about twice that a day at 4,096 x 256. A planner that loads every few minutes multiplies it. With crosslinks a satellite also needs
other nodes' passes, and the crosslink plan was read only at start.

## What a node gets

| Option for a satellite | Rows a day, by arithmetic, in a ring of 64 | Outcome |
|---|---|---|
| The rows of all nodes within 24 hops, under one hash of their digests | 48 x 180 | Not built. A station that serves a few rings would again need most of the plan. |
| Total relayed capacity over time | Few | Not built. Without stations, an ETA cannot allow for a backhaul or a dead station. |
| The gateway computes the relayed rows | At most 8 passes at a time | Chosen. The satellite needs no topology. |

| Option for a station | Outcome |
|---|---|
| The whole plan, as deltas | Not built. Memory and the first load still follow the fleet. |
| The parts of all satellites that it meets | Not built. In the benchmark that is 65% of the fleet. |
| Only its own rows | It could not tell when to prefetch, nor where to leave a message. |
| Its passes with one before and three after; satellites' parts on demand | Chosen |

On demand alone would have lost a property: a satellite learned a loaded plan while the archive was down. So a station keeps the signed parts of the next 64
satellites that it meets, which in a fleet of 48 are all. It still asks a gateway first, and uses this reserve after 1 s. That one rule replaced the ids by which
each gateway kept its signatures current at every station, and gateways no longer sign for the whole fleet. That code remains only for stations of 0.4.0.

Beacons still carry the old form, which has only contacts, because a silent node has not said what it understands. A new satellite accepts it, keeps its
crosslinks, and requests the rest once it may transmit.

## Deltas

A delta against a version needs the sender to keep old plans, and to recompute old parts whose membership has changed. Instead the requester sends a hash of
each row, and the sender keeps nothing. Hashes travel down or toward the archive, where capacity is cheap, and rows travel up. A request must fit one control
message, so above 4,000 to 28,000 rows, by role, a hash covers a chunk of 2^k rows with content-defined boundaries. The hash is not cryptographic: a signature
over SHA-256, or the ground link, authenticates the result.

One run each, on a loaded machine:

| | Before | After |
|---|---|---|
| 340,000 rows, 1,024 x 128 x 8: bytes to a station | 4.0 MB | 0.4 MB, over half of it the reserve |
| Its journal writes; its memory | 39 MB; 104 MiB | 5 MB; 40 MiB |
| Peak memory of the loading gateway | 157 MiB | 146 MiB |
| 725,000 rows, 4,096 x 256: a station's first load | | 339 kB |
| A replan that changes 1,549 contacts | | 16 kB |

## Wrong guesses

- We let each peer have two replies under way. Seven gateways then made the loading one copy the plan seven times at once: 442 MiB. Replies now queue,
  two at a time, and an empty base skips the chunks. The two changes were measured together.
- A gateway that heard of a new version read the whole plan from the store while the delta was on its way. It now gives the other gateway 5 s.
- An idle satellite's relayed contact closes after 1.5 s, which a large part can outlast. A pending plan now keeps it open. We found this by reading, and no test forces it.

## What remains

Each gateway holds the whole plan, about 75 bytes a row, and a load parses and stores all of it: 6.7 s for 725,000 rows. A reserve that was fetched just before a gateway
reloaded its keys stays stale until the next load or gateway restart, which matters only during an archive outage.
