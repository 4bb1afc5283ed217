# Data sets in orbit

## Problem

A job on a satellite could not list or pull a prefix, so it needed a list of names from the ground and 32 lines of glue, without resume. Its prefetching filled the inbox, and a
restore of priority 9 then waited for a job that needed the restore to start. Each epoch crossed the uplink again.

## The prefix request

| Option | Result |
|---|---|
| The command waits for a listing, and submits a batch | It blocks for up to an orbit, and a kill loses the request. Not built. |
| The list is a pull of its own | It gets tickets and durability for free. But it needs a reserved name, a stored and collected payload for each request, and later pulls overtake the shards. Not built. |
| The gateway turns the request into a data set record | It scales best. But the request needs a final state without a file, and the ticket order a second kind of predecessor. Not built. |
| **The node keeps the request, lists with stateless pages, and releases ordinary pulls** | Tickets, the log and stations are unchanged. Chosen. |

The request must be waited for and abandoned, but has no file. It therefore takes the id of its last shard: `PREFIX/*` turns into that pull. Later requests of the stream queue behind it
in the same table. At most 4 GiB of pulls are open (16 to 1,024), because each costs 6 KB on a gateway.

A page names the digest of the whole list, so another gateway or a later pass continues it, and a changed list starts again. The first page is never served from a cache: it
could lack a shard that was put just before the request.

Ids are derived from the request's. A disk that is restored to before the listing could give one id to another shard, so the node refuses a reply with another name.

## The limit

The first idea was to enforce it where pulls are released. That cannot cover ground requests, and it leaves the stations nothing to prefetch while the window is closed. So the limit
is a field of each request, and the reserver stops a stream at the first pull beyond it. That pull and its successors still have tickets, and go last in the list that the node leaves
with the station. They book no capacity: otherwise the idle uplink under a backlog would be measured as a slow one, and other pulls would get late ETAs.

`benchmarks/data_set_uplink.py`: five passes of 6 s every 14 s over two stations, 40 Mbit/s, 5% loss, a reader 5% faster than the mean uplink. Bytes received over the passes' raw
capacity, one run each, on a loaded machine:

| Case | Shards of 2 MB | Of 200 kB |
|---|---|---|
| No limit, no reader | 0.902 | 0.886 |
| `ShardDataset`, limit of 1.5 passes | 0.900 | 0.867 |
| The same with 3 workers | 0.894 | |
| Limit of 0.7 passes | 0.897 | 0.873 with 3 workers |

I expected to need a fairness rule between the workers' streams, and planned one. The scheduler's fair queue already interleaves them.

## ShardDataset

- **One stream for each worker.** Workers advance by samples, not by shards. In a shared stream, one worker's unread shards could fill the limit while another waits.
- **A fixed set of shards is kept**, spread evenly. Evicting by next use keeps nothing in a cyclic order, because prefetching takes all the room. Half of the limit saves a third of
  the second epoch's pulls in `test_dataset.py` (4 of 12).
- **The position travels with each batch.** Workers read ahead, so only the loop knows what was consumed. The state also has the next worker, and the list of shards, so a standby needs no listing.
- **A reader adopts what it finds** only if that cannot block it: files within the limit from its position, and open pulls that are exactly its next ones with the same limit.
  The first version missed two cases. After a disk loss the archive offers the old pulls again, ahead of the new ones, so a waiting reader now checks for them. And a satellite
  that changes its rank kept the old rank's streams.
