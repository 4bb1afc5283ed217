# Tickets for pulls

## The problem

Pulls were ordered on the orbital node, from ids that come from clocks, an audit after each boot and a timeout of 120 s.
Ground requests through two gateways arrived reversed after a clock error or a partition. A lone gateway that was wiped lost
accepted requests. A restored node repeated finished pulls. The audit confirmed 16 pulls a second, so after a restart with
5,000 queued, a pull that was complete at 3 s became visible at 29 s.

## Options

The first two rows were weighed on paper, and not built.

| Option | For | Against |
|---|---|---|
| Requests take positions in the chains of pushes; tickets are decisions of the publication log | One mechanism | Two records for each batch, and an urgent pull waits while a 40 GB object is exposed. A lost request blocks its stream until an operator abandons it, although it holds no data. |
| The node keeps a cursor over the tickets, and is offered everything above it | No audit after a wipe | Every request of the node crosses the uplink once more, and a rolled-back store reuses numbers below the cursor. |
| A separate log, with a compare-and-swap on each stream's last request (chosen) | One record for each batch. The two state machines have 250 lines. | A second, smaller log. It has no snapshots, so a new gateway reads all of it. |

The chains still supply the policy of when to wait for a silent station.

## Wrong guesses

- A ticket first named the id of its predecessor, and the inbox went on once that pull was final on its disk. A pull that is
  abandoned while it waits for its own predecessor then lets its successor overtake. Tickets now name a number, which the
  inbox must have passed.
- Signing the successor's reply again at each outcome would keep that number fresh, but stations cache replies. The node reports
  the pulls that are stalled instead, and the gateway answers from its current state.
- Replying only with the ticket would idle the uplink during the survey after each boot. A request that must wait gets a reply
  with the content alone.
- The gateway first asked for lost pulls with a custody query. A restored disk knows a finished pull as pending, and the
  catalog keeps only recent outcomes in memory, so the answer was wrong in both directions. `InboxCheck` reads the database.

- Numbers alone were not enough either. A restored store repeats them, and in one random case the second of two new tickets
  named a number that the inbox had passed long before. A ticket names both the number and the pull.
- Gateways first read a log only on a notice, or while it had pending pulls. In 2 of 38,400 seeds the notice was lost, and a
  gateway listed a finished pull as queued for good. Idle logs are now polled every minute.
- A wiped gateway offered each ticket as it replayed the log, before it had read the outcome, so a wiped node received finished
  pulls again. Offers, replies and data now wait for the end of the log.
- A wiped gateway that heard no station logged a ground request on a bare mount point, remembered that store, and refused the
  real one (2 of 35,000 seeds). In an unconfirmed store it now logs only requests for objects that exist there.
- The inbox check read only the log, so it missed the outcomes that a restored store had lost. It now continues in the catalog.

## Cost

The pull code grew from 2,100 to about 4,500 lines, so the aim of a smaller replacement was missed. The audit and the recovery
are gone, but the log, its repair, the offers, the loss check and the indexes that bound the work are new.

## What remains possible

A pull appears once on each of two disks if the first disk is lost before its outcome reaches the log, or if the restored disk
can complete it before it hears a gateway. Excluding that would take a round trip to the archive before every publication,
and a prefetched shard could then not be delivered during an outage.

## Pulls of published pushes

The store has no hash chain for a file below `objects/`. Writing one at the first request would delay the reply by a read of
the whole file. The gateway computes it while it serves the file, in blocks of 4 MiB, and compares the last state with the
file's SHA-256. After a restart it hashes the part already sent once more. Such a pull is not compressed.
