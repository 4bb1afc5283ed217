# What a pass record says, and who decides that it is trouble

## Problem

A pass record had two byte counts, and the page coloured it by bytes over planned capacity. A healthy generated fleet showed
174 of 258 passes amber, because its queues emptied. A dead radio and a dead station left the same absence of a record, a
station killed in mid-pass left one that was open for ever, and a restart or a new plan erased the history, since missed passes
were computed from the current plan at each request.

## Telling an empty queue from a stalled link

| Option | Result |
|---|---|
| The station infers it from its receive rate | Not built. A collapsed rate looks like an empty queue, and that is the case to find. |
| The orbital node records the pass | Its closing record reaches the ground one pass later, and never if the node dies. It keeps such a record for its own page only. |
| The orbital node says whether it has a backlog | Chosen. `PeerStatus.backlog_units` existed for stations, so no message is new. It is sent when the answer changes. |

The backlog counts only beyond one second of the link, because unacknowledged bytes are part of it. The station samples every
250 ms, and counts a shortfall only if data was waiting at both ends of the interval. Shortfalls are signed, so that the
granularity of fragments and syncs cancels out, and so does a pass that is merely shifted.

Packet loss comes from packet numbers. The link's own estimate starts from an assumed 8% and forgets, so it does not describe
a whole pass. Uplink bytes were counted from custody signals, but a finished pull is answered by a final notice; they now come from
the link's delivery reports.

Wrong guess: that the largest share of the shortfall always names the cause. At 40% loss with `compact`, the share beyond the lost
packets was the larger one, and the pass read `low_rate`. Heavy loss now takes precedence over `low_rate`.

Second wrong guess: that a fifth of the capacity is a safe limit. A healthy `lab generate --drift-fraction 0` fleet, whose passes last
about 5 s, still had 3 of 236 passes at `low_rate` and ten passing warnings in 70 s: bytes in flight or awaiting their sync count too late. The
limit now has a margin of one second of the link, which is 0.2% of a real pass. The same fleet then had 0 of 243, and no warning.

## Who records a missed pass

Both the station and each gateway do, when the planned pass ends, against the plan of its start. Only the station can tell
`no_signal` from `station_down`, but a dead station says nothing. So the gateway waits 15 s, longer than a dormant contact takes to
close, and writes a provisional record that the station's replaces. Records are in the node's journal, in the table that does not
advance the disk's position. The object store was rejected: the history matters most during its outages.
The cost is about 2.2 kB of journal for each empty pass, summed over its three nodes, until each history reaches its limit.

## One cause, one problem

The first run of the fault matrix (`tests/programs/lab/simulated_status_test.cpp`) listed four problems for one store outage and two for one
dead gateway. Detectors still report and log independently; `api/overview.cpp` has the one table that hides a symptom behind its cause.
What a node concludes about other nodes is not passed on in its summary, because an orbital node's conclusion would stay listed
for hours after it stopped being true.

Problems used to come from a scan of all pending transfers and a rebuilt timeline, on every page of `/v1/status`. The catalog now
indexes the few transfers that need attention. With 1,000 and 50,000 queued pulls, `/v1/status?limit=1` took 0.7 and 10.4 ms before, and takes
0.4 and 0.5 ms (medians of 41 requests, one run each on a busy machine).

## Slow links

An uplink of 0.1 Mbit/s raised `degraded_pass` 3 to 25 s into a healthy pass. The first guess was to judge open passes later, but no fixed
time fits every rate: payload counts in whole segments, a segment of 16 KiB takes 1.3 s at that rate, and the sender counts it a round trip
later. At 0.03 Mbit/s even closed passes of 40 s read `low_rate`. The tolerance now also has 64 KiB, the largest segment, which is nothing
at ordinary rates. In 64 simulated healthy passes (0.1 and 0.03 Mbit/s, both protocols, 0 and 5% loss, 30 and 300 ms, 1 and 4 pulls, 2 seeds),
alarms fell from 46 to 0. An open pass that is too short to exceed that tolerance does not end a streak of failures either.

Not changed: with `ltp` and a busy downlink of 50 Mbit/s, reports fill an uplink of 0.1 Mbit/s, and no pull advances. That pass is `low_rate`.
