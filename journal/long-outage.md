# Seven days with a five-day archive outage

`outage_benchmark` first ran a day in 432 virtual seconds, with one gateway and no pulls. That hides whatever
depends on elapsed time, and the gateway's heap grew by 4 MiB. It now runs 604,800 virtual seconds with three
gateways and pulls.

## Scale

Simulated disks are in memory, so a 40 GB checkpoint must shrink to about 1 MB. Rates that shrink by the same factor
would be 7.5 to 30 kbit/s down and 0.5 kbit/s up, where one packet takes longer than a contact's timeout. So links
run at 1/100 of the real rates, the lowest that are supported, and sizes and storage at 1/40,000. A file therefore
needs a fraction of a pass, and the brief's 200 GB of shards a day fit the uplink. At true size they do not, and a
queue that grows by itself could never return to an earlier level. `outage_benchmark 200` has files that span
passes.

With shards of 4 GB, half a day of the outage took 6 minutes at first and 11 next, so shards are 40 GB, five a day.
A run of 6 x 3 x 3 with the small shards and days 10 times shorter had no refusal.

## Work that never ended

In the outage, each orbital node in contact recomputed its schedule four times a second, and sent its unchanged
demand and prefetch list every second. Each demand made the station notify up to 256 entries. The schedule now backs
off to 30 s while nothing changes, an unchanged prefetch list is not repeated, and neither is a demand that a
station without a gateway cannot serve. These were not timed separately. Half a day before the outage took 4.6
minutes after them, and 3.3 to 3.6 with [fewer search beacons](fleet-scale.md#searching-for-contacts), an index of
planned windows and link-time optimization.

## What grew

The first guess was the catalog. It is the smaller part: 340 bytes for each final transfer, up to its limit of
200,000. The benchmark now prints it separately. Heap profiles found three buffers that a permanent ground contact
never freed:

- the receiver's pool of symbol pages, at its high-water mark;
- the sender's pool of copies of lost symbols, likewise;
- the last, incomplete symbol page: 32 symbols, so 280 KiB once the contact has found an MTU of 9,000.

A gateway's heap without the catalog, in KiB:

| | Shards | Day 0.5 | Day 1 |
|---|---|---|---|
| Before | 4 GB | 3,576 | 6,241 |
| Without both pools (days 10 times shorter) | 4 GB | 1,606 | 2,226 |
| Without both pools | 40 GB | 1,872 | 3,251 |
| And without the last page | 40 GB | 811 | 943 |

The first version of freeing the last page was wrong. Before a contact's first floor record it could discard
acknowledged symbols after a loss burst, so that their bundle was never delivered. A review found it; tests had not.

What still rises is the pass log, up to 8,192 passes on a gateway and 256 elsewhere. A station also remembered the
last 50,000 released pushes, and now forgets them after 12 hours.

## Audits of a backlog

The first full run reached day 6 in 59 minutes, and was stopped 16 minutes into the recovery, at 20 GB. Its time then went to
custody audits. Two guesses were wrong. A stall was suspected, but no later run showed one. And at 200 times the speed 1,458
pulls stayed pending, which looked like a fault; but file sizes do not shrink with that factor, so those uplinks are overloaded
before the outage starts.

A count of messages by type showed two real costs:

- The audit interval followed the node's most active transfer. While anything moved, each round asked about 64 transfers, or a
  sixteenth of the backlog, twice a second.
- Stations built up to 800 queries a second for orbital nodes that were out of contact. The router dropped them.

| 300 idle pushes and one new push a second, without an archive | Feedback, of a 2 Mbit/s uplink |
|---|---|
| One interval for the node | 1.62% |
| A transfer is skipped while all its custodians have replied recently | 1.00% |
| Each custodian is skipped while it has replied recently, or is unreachable (chosen) | 0.93% |

The second design failed in the fleet: a pull's orbital node is usually out of contact, so its transfer was always due. Recording the
time of the query instead of the reply was rejected, because one lost query would then cost a minute. At 200 times the speed,
with passes of 2 s, feedback fell only from 32% to 27%.

The same count showed stations fetching 12 times the pulled bytes: see [pulls.md](pulls.md#prefetching).

## Result

The full run finished at 23dc7ca and at 15b74ec, in 54 and 58 minutes, with `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`. Both had
4,240 of 4,240 transfers visible, and the live records were back at their level by day 6.5.
[The earlier benchmarks](earlier-benchmarks.md#a-five-day-archive-outage) have the figures.

A gateway's heap seemed to double. In a faster run it levelled off exactly when the pass log reached its limit, so the benchmark now
counts that log as history. The rest, 270 KiB on a gateway and 106 KiB on a station, was not profiled.
