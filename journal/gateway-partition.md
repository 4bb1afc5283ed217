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

**Open.** With four gateways and a polled station, the gateway that had loaded the plan fell to 117 MiB, and about 10 s later rose to 165 and stayed there, before and after these changes. The last 86 MiB of its
heap had the huge-page advice again, so `khugepaged` filled 42 MiB of free ranges. Only `Buffer::allocate_aligned()` gives that advice, for up to 64 MiB behind a bulk buffer; which buffer it was is not known.

## The largest simulation

`simulated_4096` of `benchmarks/generate_scale_scenarios.py` is 4,096 x 256 x 32 with uneven traffic and six faults. It runs to its end without a violation, in 8.5 GB.
It first needed 41 GB, nearly all of it the simulator's own: filler pages for each disk's reserve, and two copies of the configuration for each node.

| For each GB delivered | 48 x 12 x 3 | 4,096 x 256 x 32 | Ratio | Without its faults | First measurement | Before the partition |
|---|---|---|---|---|---|---|
| CPU seconds, with the simulator's | 430 | 860 | 2.0 | 1.8 | 3.1 | 3.7 |
| Control MB of all nodes | 1,855 | 1,379 | 0.74 | 0.69 | 0.77 | |
| Of gateways alone | 48 | 118 | 2.5 | 2.0 | 3.1 | 7.8 |
| Store operations, in millions | 0.78 | 0.70 | 0.90 | | 4.0 | |

The target is 1.2. A run has 16 s and 120 kB for each satellite, so these are mostly costs of start-up and of idle contacts, not of bytes, and only the large fleet has faults. Each figure is one run
at `-O1` on a busy machine. Temporary counters in `GuardedStore` and `MessageRouter` gave the store operations, and the table below.

The store operations fell when `PullLogLocator` began to identify a log by its first record, and to cache one that has only `final_tickets`. Before, a gateway with an empty pull log read every other log again and again.

The simulator's CPU time says little about a node. Its profile is flat, led by the scheduler's heap (6%), `malloc` (4%) and lookups in maps; 9 GB in one process probably miss the cache, which was not measured.
Real processes on an idle machine of 32 cores, `scaling_1024` (1,024 x 128 x 8) over `scaling_48`, three runs:

| For each GB delivered | All nodes | Gateways alone |
|---|---|---|
| CPU time | 0.69 to 0.76 | 0.59 to 0.66 |
| Control bytes | 0.80 to 0.82 | 1.03 |

What grows with the number of gateways, in MB of messages for each GB, at 48 x 12 x 3 and 4,096 x 256 x 32:

| Message | Small | Large | Cause | Decision |
|---|---|---|---|---|
| `DiskReport` on the ground | 8 | 30 | Each busy node sent its disk's position to every peer every second, and each peer stored it. These were the most frequent messages. | Eight witnesses a second, in turn. The gateways' control bytes fell from 132 to 118 MB, and the stations' from 481 to 466. A revocation still goes to all. |
| `LogNotice` | 8 | 45 | Each publication record goes to every gateway: 5.5 kB in all for each record. | Kept, so that any gateway lists all files. It alone is 0.9 of the small fleet's gateway bytes, so that ratio cannot reach 1.2 with files of 120 kB. |
| `NodeReport` of stations | 42 | 137 | Each pass's record goes to every gateway. | Open: report to two gateways, and query them. |
| `ReceiptReport` | 0 | 60 | When a gateway's contact closes, every other gateway asks all peers for their receipts. | Kept. It is a cost of a failure, and finds a rollback. |
| `ScopeStatement` | 1 | 39 | Each station states its scope to every gateway. | Kept; not traced further. |
| Surveys among gateways | 0.3 | 3 | A satellite's first contact queries all gateways. | Kept. It occurs once for each start of a satellite. |

## The scale checks, repeated for 0.5.0

One run each, at `-O1` on a busy machine, except the planner.

| Check | Target | Result |
|---|---|---|
| 25 million pending pulls, 4 gateways | 1 GiB | 264 to 303 MiB |
| S3 requests a second of an idle gateway with queued pulls | 10 | 8 |
| Requests for a file with 1, 8 and 32 gateways | 0.3 for each further one | 13, 11 and 8; subtracting the idle rate makes that noisy |
| An idle gateway at 4,096 satellites | 150 MiB | 94 MiB alone; 49 among 32, and about 100 with a day's plan |
| MB read of 132 stored: prune to 2 files; retention; a backup without changes | Follows the changes | 0.6; 0.9; 0.1. A prune to 1 file reads the kept files, as it must. |
| A new gateway's first `ls`, 128 satellites with one file each | 30 s | 2.9 s |
| Adding a station at 4,096 x 256 x 32 | No copied file | In orbit after 0.2 s and 3.3 kB of uplink |
| A disk loss while an unrelated station is down | No wait | 0 s |
| Contacts booked at a dead station | None | None |
| A day's plan at 4,096, optimized, 20 cores | 2 minutes | 64 s, or 320 CPU seconds |
| A station's part of that plan | Only its own | 0.3 MB |
| p99 from push to visible while a gateway is killed, paused or mostly stopped | 3 s more | At most 0.65 s more in two simulated seeds; at most 1.2 s in all on real processes, whose run without a fault was disturbed |

## Ownership by traffic

See [the fourth decision](gateway-assignment.md#fourth-decision-measured-weights-in-the-fleet-document).

## Remaining work

| Files | Work |
|---|---|
| `roles/gateway/pull/pull_history_reader.*` | It starts at index 0 after each load and restart. Keys and outcomes in packs would bound that. |
| `archive/files/restore_claims.*` | A gateway that does not follow a pull log lists it to collect a claim. |
| `archive/files/file_deletion.cpp` | Packs for the log of deletions. |
| `format/plan/contact_plan.cpp` | A replacement holds two whole plans for some seconds. |
