# Ordering plans

## Problem

A plan's version was the gateway's clock, and nodes ignored versions more than a day ahead, so that one bad version could
not block the rest. A gateway did not apply that limit to itself. After one load with its clock a year ahead, it numbered
every later plan above that one, reported success, and no other node accepted any of them. A wiped gateway, or a second
one, with a slow clock lost to the older plan in the same silent way.

## Options

None of the rejected ones was built; each fails on the case in its row.

| Option | Outcome |
|---|---|
| A counter on each gateway | A wiped gateway starts again at 1. |
| The highest version that any peer reports, plus 1 | Two gateways that are never up together, with the stations down, order their loads wrongly. |
| Only a record in the object store | No plan can be loaded during a store outage, which may outlast the plan. A restored store reuses versions. |
| The higher of the store's and the peers' versions, plus 1 | Chosen. A load needs either source, and is refused if it has neither. |

- A version ends in six random digits, so two concurrent loads, or one that reuses a count, still differ.
- Counted versions start at 10^13, above any clock value of the years that we parse. Stored plans therefore need no
  conversion, and a version from a wrong clock loses to the first new load.
- The record holds the plan itself. Stations may not send plans to gateways, so a wiped gateway had no other way to recover it.
- If the store has lost the plan, the gateway is wiped and the stations are silent, a load gets too low a version. When a
  station first reports its higher one and the store lacks it, the gateway numbers its plan again. It does so only for a load
  of the running process: a stored plan might come from a restored disk, and must not overtake a later one. Otherwise it
  reports `plan_missing`.
- The clock limit also kept a station from giving an orbital node the highest possible version. A limit on each step would
  only make that take more steps. Gateways now sign the version.

Not covered: if the store, every gateway and every station lose the plan, only orbital nodes know its version, and they
ignore new plans until the count passes it.

Wrong guess: that a starting gateway can use its store at once. It first verifies the store's identity, so a load right
after a wipe was refused. The API now retries for 10 s.

## Large plans

Decoding, indexing and encoding ran on the event loop. They now run on a worker. The link layer and the router index a node's
own contacts on the loop, so they get only the next 16,384 rows, renewed each minute. The two changes were measured together.
Three alternating runs of `benchmarks/plan_load_benchmark.py`, with 1.5 million rows:

| | Before | After |
|---|---|---|
| Longest stall of the orbital node, ms | 1,309 to 1,843 | 29 to 30 |
| Of the station | 941 to 1,210 | 23 to 32 |
| Of the gateway | 818 to 1,008 | 8 to 20 |
| `plan load`, s; with a fast path for canonical times and cached column indexes | 18.0 to 19.4 | 8.4 to 9.5 |
