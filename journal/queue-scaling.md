# A flat cost per transfer

## Problem

20,000 pushes in 20,000 streams froze a station for 70 s, and 172,000 pending pushes livelocked an orbital node. Every change to
an entry called every observer, many of them walked the ledger, and each push with a deadline computed a whole schedule.

## What changed

These were made together, from reading the code, so they have no figures of their own.

| Was | Is |
|---|---|
| One "something changed" notification | Typed events. A component subscribes to those that concern it. |
| A walk of the ledger on each contact or change of gateway | `LedgerScan`: 256 entries at a time, and orbital nodes take turns |
| A walk for each audit round and each gateway reply | A cursor, and running totals for each custodian |
| Audits of a sixteenth of the ledger at once | At most 2,048 unanswered |
| Ranks as positions, renumbered on any change | Ranks as (priority, deadline, finish tag), which other streams do not change |
| A whole schedule for each deadline | An insertion into the last schedule |

For the insertion, an order-statistic tree with byte sums and minimum slack would be exact, but it would be a second scheduler
beside the one that forecasts use. `IncrementalOrder` keeps groups of consecutive files, each at most 1/32 of the bytes ahead of
it, and rounds against admission. Slack needs its own delivery curve: the queue's curve ends with the queue, so by it nothing
could ever be inserted before the last admitted file.

## Another node's latency

With the cost flat, a second node's 1 kB push still took 48 s behind 100,000 small files. Credit counts bytes, so one sender
could put far more small files before the station's loop than it can process, and the backhaul was shared by stream. A window of
4,096 fragments and manifests, together with 16 shares for a node with a long queue, gave 6 s behind 60,000 files (both on an
overloaded machine). The window first ignored signature verification; 500,000 pulls had stalled there, because the station
dropped manifests beyond 65,536.

A window on unsignalled transfers would have needed no new field, but it would tie small files to the uplink's rate.

## Results

`benchmarks/queue_scaling.py`, one run each on a shared machine. CPU microseconds per transfer, and the other node's worst push:

| Workload | Pending | Orbital | Station | Gateway | Other node |
|---|---|---|---|---|---|
| One stream each | 1,000 | 446 | 205 | 539 | 0.5 s |
| | 500,000 | 865 | 340 | 779 | 3.3 s |
| Deadlines, 1,000 streams | 1,000 | 469 | 210 | 544 | 0.6 s |
| | 500,000, at twice the machine load | 1,063 | 446 | 829 | 23 s |
| One stream | 1,000 | 523 | 278 | 604 | 0.5 s |
| | 50,000 | 601 | 375 | 659 | 4.3 s |
| Pulls | 1,000 | 847 | 399 | 383 | 0.4 s |
| | 50,000 | 1,172 | 557 | 442 | 2.8 s |

In the long run with deadlines, each node's contact closed and reopened once. The cause was not found.

## What still grows

Profiles at 500,000 show no single cost above 30%: look-ups in large tables, the scans at the start of a contact, and journal
compaction. A pending transfer takes about 5 kB in orbit. Three steps still take time in proportion to the queue in one
callback: the periodic whole schedule, marking the claims of a restarted custodian, and signing again after a key rotation.

## The 23 s with deadlines

A log of each probe showed a plateau of 5 to 10 s, and one push of 23.3 s. The code had two causes:

- On the backhaul, every file with a deadline went before every file without one. Now a long queue's deadline does so only within
  10 minutes plus twice the backlog's time.
- The gateway staged in order of arrival, and one node may have 256 streams with 12 tasks each. Now a file's rank is 10 ms later for each
  job of its node that waits.

With both, most probes took 0.2 to 2 s at 500,000 pending, and the longest 4.2 s. The first probe, which includes the station's return
from its pause, took 6.9 s, and 6.3 s before. Both runs were stopped after 15 minutes, before the node reported an empty queue.
Two complete runs with 100,000, side by side on a machine three times oversubscribed, gave 46 s before and 17 s after, at equal CPU time.
