# Following logs without polling

## Problem

Every gateway loaded and polled both logs of every orbital node, and read each record that another had appended. With real processes and MinIO
behind a counting relay, on four shared cores:

| Case | Before | After |
|---|---|---|
| Requests a second of an idle gateway; 1,024 satellites, 2 gateways | 72 | 6 |
| The same with one queued pull for each satellite | 675 | 8 |
| `pull --to all` in that fleet | Refused at satellite 873: the polls starved the append for 5 s | Accepted |
| Requests for one file with 1, 8 and 32 gateways | 13, 49, 168 | 13, 13, 15 |
| Requests that each further gateway adds to a file | 5.0 | 0.06 |
| Start-up of both gateways | 37,077 | 15,571 |

## Design

Each change has its own row above, so their gains do not overlap.

1. **The gateway that appends a record sends it to the others** (`LogNotice`), with the positions before and after it. A reader takes it only if it is
   exactly the next record, checksum included; otherwise it reads the store. This removes the fan-out. The record is only a cache: a release or a
   deletion still reads the store, and an append verifies its position first.
2. **Polling has a fixed budget**: one `GET` for each log of four owned nodes, every 5 s. Gateways also exchange the ends of the logs, all at the start of a
   contact and 32 nodes every 5 s, which costs no store request. A fleet of up to four nodes for each gateway polls as often as before.
3. **A publisher is loaded on demand**: at start-up for the nodes that prefer this gateway, later for those that it gains, and for any node whose data arrives.
   The outcomes of other nodes go straight to the catalog. An ownership change reads only the gained logs; it used to read all logs on all gateways.
4. **First pushes** must find every log that has had the node's id. They read all other logs that were not yet known to be unrelated, which was quadratic, and
   with 3 would have read all of them. The write-once markers `log_nodes/NAME+ID` now answer that in one listing.

## Rejected

| Option | Why not |
|---|---|
| One change log for each gateway in the store | Each gateway polls G logs, which is 32 times the budget, and each append needs a second write that a crash can omit. |
| Read other nodes' logs only when a query needs them | Monitoring queries every gateway, so the fan-out returns in any real deployment, and only the benchmark would miss it. |
| Send final statuses instead of records | The catalog's position in the log would not advance, so the hourly indexing would read every record on every gateway after all. |
| Take the ids of a log from the catalog | The order of a stream would depend on a cache. |

## Wrong guesses

- Ownership cannot select the logs at start-up: a gateway that has just started hears nobody, and owns everything. It uses the first choice of the ranking, and
  waits 2 s before it loads more.
- The memory of an idle gateway was no longer quadratic: 86 MiB at 4,096 satellites before this change.

## Limits

- A publisher is never unloaded. It then follows its log from notices, without requests.
- After `obt archive accept`, every gateway loads every publication log, because each reports the closed ones.
