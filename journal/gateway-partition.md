# How far the gateways are partitioned

The goal is that a gateway's cost follows its own satellites. [Log notices](log-notices.md), [data set records](data-set-records.md) and
[packs](catalog-rebuild.md) made store requests independent of the number of gateways, and memory independent of the length of queues.

| State | Who has it |
|---|---|
| Publisher: cursors, chains, staging | The owner, and a gateway that has had the node's data |
| Outcomes of pushes | Every gateway, from notices. That is intended: 4,096 satellites publish 0.4 checkpoints a second, and any gateway must list them. |
| Pull logs, tickets, outcomes of pulls, summaries of satellites | The owner and the standby. Another gateway loads a log when the node's requests reach it, and unloads it 15 s later. |
| Pending statuses of pushes | The gateways that hold their data |
| The plan | Every gateway, at 64 bytes a row |

## Decisions

- **A standby, not only the owner.** The next gateway of the ranking gets each record as a notice, so a takeover reads nothing. It also gets the requests that have no ticket
  yet, because a ground request must not overtake a pull that a user has seen.
- **Queries, not a mirror.** `FleetReader` sends each gateway its share of the nodes, and merges the replies. It repeats the query if a contact closes meanwhile.
  That removed a broadcast, but the queries are more code than the mirror was: the gateway grew by about 2,000 lines.
- **Forwarded ground requests.** The gateway that takes the request chooses its id, and repeats it with that id at the next owner. Only that gateway may refuse it,
  because only it knows whether an earlier owner may have logged it.
- **Deletions ask the ledgers.** `PullUsageSurvey` collects what each gateway's pulls need, with its log positions, and then reads the records behind those.
  Only the choice of likely delta bases still reads the catalog.
- **A snapshot is a cache.** It is the log folded to its pending tickets, and counts only if the log matches its position, checksum and epoch. Records never expire, because
  idempotency keys have no limit. So the new owner serves at once, but still reads the history behind it; keyed requests, refusals of lost requests and the search for
  lost pulls wait for that.
- **One listener instead of observers.** `CustodyListener` has a method for each event of the custody layer. The gateway's registrations fell from 26 to 3. Stations and orbital nodes do not use it yet.

## An owner that is behind

A listing asked only the owner, by the requester's view. An owner that had just woken, or that the station and the standby could not hear, omitted what the standby had accepted, and
nothing said so.

| Option | Verdict |
|---|---|
| Warn for some seconds after each change of owner | A timeout would decide. A woken owner has seen no change, and a partial partition lasts longer than any timeout. |
| Each gateway names the nodes that it takes itself for the owner of | It misses the time after they agree, in which the owner still reads the log and receives the manifests. |
| Merge the listings of all gateways | The standby has every pending pull, so each listing doubles, and counts cannot be merged. |
| Compare log ends in the replies to one query | The standby can reply later than the owner, with a newer record: false warnings under any load. |
| **Ask the other gateways first** | Chosen. They return the ends of the logs that they follow, and the ids of the pending transfers that no log has. The owner compares, warns, and reads. |

That costs one more round trip, which needs no worker thread. A lookup by id asks the standby too, and a final status wins. Two gaps remain: a transfer that only a silent gateway behind the owner in
the ranking knows, and the single indexing job that follows a skip to a publication snapshot.

Pulls with idempotency keys failed with HTTP 503 after a takeover because only the log's follower counted as progress of the store, and not the reader of its history.

## Memory

With 4,096 satellites, 4 gateways and a plan of 725,000 rows, a gateway took 224 MiB, of which the plan needs 44. Indexes of the exact size and a `malloc_trim()` after the load
gave 167 MiB. The rest looked like a second copy of the rows, but was `khugepaged`: it filled the trimmed ranges that earlier bulk buffers had advised. The trim now withdraws that advice.

The peaks during a load were higher. With 32 gateways on four busy cores, each of which takes 49 MiB without a plan and about 100 with one:

| Peak MiB, one run each | The gateway that parses it: first plan; its replacement | The highest of the others |
|---|---|---|
| Before | 305; 314 | 454; 464 |
| Versions of a plan share their rows; encoders and deltas copy no table; the text is freed before the indexes are built | 216; 236 | 320; 348 |
| And gateways share one encoded reply, and apply one reply at a time | 172; 185 | 175; 230, and most 181 to 190 |

The guess that parsing was the worst case was wrong: it came from a run with four gateways. One that serves 31 others had 31 replies of 9 MB in flight, and a slow receiver repeated its request
and built a plan from each reply. The target of 150 is still missed. Two plans of 46 MiB and the idle 49 leave 9 MiB, which is one encoded copy; that needs smaller rows, or tables that share unchanged chunks.

## The largest simulation

`simulated_4096` of `benchmarks/generate_scale_scenarios.py` is 4,096 x 256 x 32 with uneven traffic and six faults. It runs to its end without a violation, in 8.5 GB.
It first needed 41 GB, nearly all of it the simulator's own: filler pages for each disk's reserve, and two copies of the configuration for each node.

| For each GB delivered | 48 x 12 x 3 | 4,096 x 256 x 32 | Ratio | Ratio before the partition |
|---|---|---|---|---|
| CPU seconds, with the simulator's | 440 | 1,400 | 3.1 | 3.7 |
| Control MB of orbital nodes | 1,167 | 795 | 0.7 | 0.7 |
| Control MB of stations | 635 | 474 | 0.7 | 0.8 |
| Control MB of gateways | 50 | 157 | 3.1 | 7.8 |
| Store operations, in millions | 0.75 | 3.0 | 4.0 | |

The target is 1.2. A run has 16 s and 120 kB for each satellite, so these are mostly costs of start-up and of idle contacts, not of bytes. The two runs came before the changes to
`PullLogLocator` below. The CPU times are from a busy machine, and a temporary counter in `GuardedStore` gave the store operations.

What still grows with the fleet:

| Cost | Cause | Remedy |
|---|---|---|
| 68 MB of reports | Each station reports to every gateway. | Report to two gateways, and query them. |
| 21 MB of log notices | Each push's record goes to every gateway. | Intended; see above. |
| 12 MB of surveys, and 7% of the CPU time | A satellite's first contact queries all ground nodes. | Query only the stations that may hold its data. |
| 80% of the store operations | A gateway with an empty pull log identifies every other log, to find a rename. | Markers like `log_nodes/` |

Identifying a log by its first record did not lower that count at 4,096. The probable cause is that a log with only `final_tickets` named no node, so its result was never cached.
With both corrected, these reads fell from 18,700 to 5,000 at 1,024 x 64 x 8. The largest case has not run since; without them, its store operations would be 0.8 times those of the smallest.

## Ownership by traffic

See [the fourth decision](gateway-assignment.md#fourth-decision-measured-weights-in-the-fleet-document).

## Remaining work

| Files | Work |
|---|---|
| `roles/gateway/pull/pull_history_reader.*` | It starts at index 0 after each load and restart. Keys and outcomes in packs would bound that. |
| `archive/files/restore_claims.*` | A gateway that does not follow a pull log lists it to collect a claim. |
| `archive/files/file_deletion.cpp` | Packs for the log of deletions. |
| `format/plan/contact_plan.cpp` | A replacement holds two whole plans for some seconds. |
