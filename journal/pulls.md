# Pulls and station storage

Figures are from `obt lab simulate`, one run each.

## The orbital node chooses the ranges

The alternative was to give each station exclusive ranges, and to reassign them under epochs. It was rejected before any
code: a station that is cut off from the ground still has its space link, so nothing can fence it, and its successor would
send the same ranges. The orbital node is in every one of its contacts, so its demands cannot conflict. In `stale_plan`,
with overlapping stations and one cut off, uplink duplicates were 0 to 0.0024.

## What limits a slow uplink

Uplink efficiency at 0.2 Mbit/s under a 3 Mbit/s downlink, with eight queued shards:

| Change | 6 s passes | Late and cut off | 40 s pass, duplex | Kept |
|---|---|---|---|---|
| None | 0.814 | 0.790 | 0.873 | |
| No routine audits of queued pulls while the uplink is busy | 0.871 | 0.876 | 0.908 | yes |
| That, with 8 KiB segments and fragments | 0.886 | 0.854 | 0.908 | no |
| That, with 4 KiB segments and fragments | 0.857 | 0.843 | 0.895 | no |

A cutoff loses one or two incomplete segments, so the guess was that smaller ones would gain several percent. Their headers
and signals cost as much. The experiment lowered `kMinimumSegmentBytes` and the floor of `compute_compact_fragment_bytes`.

## Demands use the downlink

A demand lists up to 512 items and was sent after every change, up to 50 times a second. With 1,000 pulls of 10 kB at
10/2 Mbit/s, downlink efficiency was 0.849. Spacing demands by their size raised it to 0.922, with the uplink unchanged.

The spacing must not apply to a new pull: when it did, an urgent pull started after 0.26 s. An urgent file also waited
behind the read-ahead of bulk data, which is at least 128 KiB. Letting it skip that cut the delay in `urgent_file` from
0.30-0.32 s to 0.15-0.16 s for pulls, and from 0.04-0.05 s to under 0.02 s for pushes.

## Transit space on a small station

A station keeps replicated ranges until the file is final, and left an eighth of its storage for data that passes through.
On an 8 MB station at 40 Mbit/s that is less than the credit loop needs: `file_larger_than_stations` reached 0.438.
Leaving one second of the downlink, up to three quarters of the storage, gave 0.926.

## Inbox reservations

Every queued pull first reserved its whole size. The uplink is always overloaded, so the queue would hold three quarters of
the storage against pushes. Pulls now reserve shortly before their turn. Random seeds also found a deadlock in which a
successor held the space that its predecessor needed; a pull now takes back the reservations that wait behind it.

## Urgent pulls and a lost request

The `urgent_file` test failed at 218 ms from submission to the first byte on the uplink. The first guess, that a pull of
unknown size does not move ahead in the order, was wrong: giving it a size changed nothing. The request's bundle arrived
120 ms after the demand, about one repair round. A copy of the request now travels with the demand. Over 16 seeds, 4 of 32
urgent pulls take more than 200 ms (at most 269), against 8 of 32 (at most 347); the median is 128 ms.

The remaining slow ones had lost the demand, or an earlier message of the ordered control channel. A downlink of 10 Mbit/s or more
now repeats each small control chunk in the next report's packet. By itself that took 8 or more of 30 pulls above 200 ms to 1 of
30, and the median from 134 to 121 ms.

## Prefetching

A station prefetched 1.5 times the volume of the node's next eight plan rows, or of those up to its own. When its pass had just
ended, none of them was its own, so it fetched the most. Two generated fleets with overloaded uplinks:

| A station prefetches more than 1 MiB | MB fetched for 130 delivered | Uplink | MB fetched for 310 delivered | Uplink |
|---|---|---|---|---|
| Always | 639 | 0.921 | 1,383 | 0.943 |
| If one of those rows is its own (chosen) | 520 | 0.920 | 1,036 | 0.944 |
| And at most one station comes first | 511 | 0.920 | 951 | 0.944 |
| And no station comes first | 510 | 0.920 | 738 | 0.944 |

The last two save more ground traffic, but leave less to send during an archive outage, which these runs did not have.

## Sharing a backhaul

A gateway sent a station's demands by their index in each node's list, then by id. So the prefetch for an absent node with
older ids took the backhaul from a node in contact. A station now ranks each item by the logarithm of the time until its node
needs it, and nodes of one class take turns. Prefetching for distant passes also pauses while a node is starved, because ranks
order only what one gateway sends; that part was not measured alone.

| Uplink efficiency | By id | By lead time |
|---|---|---|
| `prefetch_for_absent_node` | 0.427 | 0.951 |
| The same with a pass of 120 s and a backhaul of 100 Mbit/s | 0.399 | 0.959 |
| `shared_backhaul_pulls`; the second node's first byte | 0.739; 3.87 s | 0.954; 0.33 s |

## Prefetching for the next pass only

Bytes that stations fetch for each byte delivered, and uplink efficiency. The fleets are
`obt lab generate --push-load 0.05` with `--orbital-count 8 --station-count 6 --archive-count 2 --duration 600s --time-scale 20
--bandwidth-scale 0.1`, and with `--seed 2 --orbital-count 12 --duration 300s`, whose passes last a few seconds.

| Rule | First fleet | Second fleet |
|---|---|---|
| 1.5 times all passes up to its own | 2.79; 0.950 | 5.94; 0.883 |
| Its own pass, once that is next; at least 1 MiB | 1.25; 0.950 | 6.13; 0.883 |
| The same, but at least 2 s of uplink (chosen) | 1.19; 0.951 | 3.75; 0.881 |

The tight volume alone took `stale_plan`, in which a station is cut off during an unplanned contact, from 0.827 to 0.683. A
contact that opens before its window therefore keeps the old margin, which gives 0.814. Applying that margin whenever the
contact was outside a window doubled the fetched bytes, because every contact outlasts its window by the link's timeout.
During an archive outage, only a node's next pass now has prefetched data.
