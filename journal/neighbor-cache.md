# Neighbors as caches for pulls

## Problem

A ring of 12 has uplinks for 544 GB a day. If each node pulls its own copy of a data set, each gets a twelfth. And a restore took hours of uplink while the
checkpoint lay one crosslink away. [docs/crosslinks.md](../docs/crosslinks.md#neighbors) describes the result, and docs/benchmarks.md has the figures from real processes.

## Designs that were only reasoned about

| Question | Chosen | Rejected, and why |
|---|---|---|
| Transport | Bundles that name their route, repaired on each hop | A session of the two nodes over relayed circuits. Its rate falls by the loss of all hops, and each pair of a ring needs its own rate control. |
| Discovery | Announcements that travel with the routes | A query to each neighbor for each pull. It finds finished files, but not who is about to fetch one. |
| Unit | Ranges of pulls under way, and files | Only whole files. Two nodes with opposite orders then wait for each other, since a file becomes visible only in order. A job can also delete a file before a neighbor has read it. |
| Who fetches | One rank that all nodes compute | The first to claim. Simultaneous claims collide, and each handover costs the uplink some round trips. |
| Storage | What the node holds anyway | A cache of its own. It competes with the inbox and unsent checkpoints for the disk. Without it, a deleted file crosses again. |
| Standby | A rule on the ground that orders ordinary pulls | A request that the satellite repeats. It would learn of a publication only by polling, and could not be listed without a contact. |

## Each mechanism, switched off

These are `shared_pulls.py --simulate --ring-mbps 400 --seed 977 ring --data-set-mb 50`, with one condition disabled in the code. Each cell has the crossings and the
second at which the last file became visible. The seed was not used in development.

| | Together | In different orders | Distinct |
|---|---|---|---|
| As built | 1.07; 18.8 | 1.15; 22.4 | 1.11; 25.2 |
| No neighbors | 41% of the pulls in 65 s | 26% | 1.10; 24.3 |
| No election: each node claims what no neighbor has yet | **1.42**; 23.6 | **1.22**; 21.1 | 1.11; 25.2 |
| No preference for a node on the route | 1.06; 18.3 | 1.15; 21.1 | 1.11; 25.2 |
| No wait for the neighbors' answer | 1.07; 18.7 | 1.15; 23.1 | 1.07; 23.3 |

The election is needed. The other two gain nothing in this table.

- **Reading from a node on the route** costs about 1 s here, because these crosslinks have 20 times the uplink's rate. It stays for restores and slow crosslinks, where
  six readers would divide the holder's link. That case was not measured; a test checks that each crosslink carries a file once.
- **The wait for the answer** lowers the crossings of nodes that ask in turn, from 1.13 and 1.11 to 1.08 and 1.09 (seeds 978 and 979). Without it, a file smaller than a round trip of the
  uplink would cross for every node. It delayed distinct shards by 0.8 s on average over seeds 977 to 983, from -0.1 to 1.9. A node pays that for its first four pulls, and
  these nodes have only three.

## Wrong guesses

**The fetcher lost its uplink between files.** The first version had 1.23 crossings and an uplink efficiency of 0.63. I suspected the followers' claims, and then silence on the pass.
The trace showed neither. A source's claim changes with each file, and the change arrives later over the long way around the ring. The stale, older claim then outranked the short
route, and the grant went back and forth. All circuits of a source now have the rank of its newest claim: 1.08 and 0.80.

**Progress on the uplink proves a fetcher.** It was the only test at first. A fetcher that spends its uplink on other files, or lies about it, then kept the others waiting without a bound. It is now
replaced after 30 s of contact without a shared range.

**The usual scale of the fleet benchmark would do.** At a twentieth of the rates, a ring got 312 of 463 GB a day. Reports and beacons have intervals that are not scaled, and
took 28% of the 1 Mbit/s uplink in a simulation of the first 50 s. At a fifth they take 5 to 6%, and the same ring gets 396. True rates were not run.

## The ring with 372 GB a day

I suspected its worst passes, which had an efficiency of 0.6 to 0.8 in every run. But the report seems to credit some of their bytes to another pass: in three of four cases, an overlapping one has sent 30 to 40% more than its capacity. The causes are the sample and the scale.

**The sample.** Its four hours are the ring's worst of the day: the plan gives it uplinks for 589 GB a day in them, against 662 over 24 hours, where the other rings have 650 to 661. After failed passes and loss,
459 remain, so 400 needs 87%. Only whole shards count, and each is 12 GB a day.

| Ring 0, seed 52, one run each | Feedback's share of the uplink | Uplink efficiency | GB a day |
|---|---|---|---|
| A fifth of the rates, real processes (the earlier run) | | | 372 |
| A fifth, simulated | 5.9% | 0.878 | 387 |
| Half, real processes on a loaded machine | 2.6% | 0.880 | **396** |
| Half, simulated | 2.6% | 0.900 | 408 |

**The scale.** Reports and beacons do not scale, and each pass lasts 3 s instead of 5 minutes, so its start and its cutoff weigh far more. True rates and a whole day were not run.

## The size of a restore

Over six crosslinks of 1 Gbit/s, 1 GB ran at 862 Mbit/s and 10 GB at 942, one run each. That is 0.9 s plus 8.4 s for each GB, or under 5.7 minutes for 40 GB. The ticket took 2 and 11 s.
All nodes together needed 4.7 times the checkpoint's size on one machine, which ruled out a larger run.

## A standby's storage

A standby deleted only after a restore, so it needed room for one more file than it kept. A restore that does not fit now counts as one of the kept files. The last file is never
deleted for it: with a steady job, a standby with room for one checkpoint would almost never have one.

Release 0.4.0 stores no mark on a standby's files, and trims the log that has their manifests. Deleting every restore of the followed stream would also delete a user's own, which the archive may have
pruned since. But a pull's id has the hash of its idempotency key, so that key now depends only on what the satellite stores, and the satellite recomputes it. It misses a restore that was repeated after a refusal.

## Not done

- Small distinct files get about 0.6 of a relayed uplink, with or without neighbors, because each change of source costs round trips.
- A follower's own pass stays idle for up to 30 s of contact if the fetcher cannot reach it, and is not used at all while the fetcher makes progress elsewhere. Rings of 48, with their limit of 24 hops, were not measured.
- The simulator's holders lie about data, but not in their announcements.
- A shard's delta still decodes slower than the uplink ([shard-unwrapping.md](shard-unwrapping.md#decoding-a-delta)).
