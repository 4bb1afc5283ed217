# Forwarding over crosslinks

## The problem

A checkpoint waited 44 to 61 minutes for its own satellite's pass (`benchmarks/planned_fleet.py`, seed 101), and the link was within 2% of its ceiling, so
nothing on the link could shorten that. With a ring of 1 Gbit/s in each plane, an ideal sender that forwards live waits about 6 minutes on the same plans.

We decided beforehand that relays take no custody. Custody in orbit would put a third kind of holder into eviction, repair and the survey after a disk loss.
That left one question: what crosses a relay?

- **Datagrams.** Relays forward the source's own encrypted datagrams. The station has an ordinary contact with the source, and loss is repaired between these two.
- **Bundles.** Each hop is a complete contact that repairs its own loss. Relays hold whole bundles in memory, and pass credit back.

## The lab came first

Efficiency and the ideal sender both needed a definition over a network. Both are now maximum flows (`analysis/space_network`), recomputed whenever an edge or a
backlog changes. The ideal sender augments one file at a time, the oldest first. Later augmentations may reroute an earlier file's flow but never reduce it, which
gives strict priority without a second algorithm. Without crosslinks the figures are the former ones: `stale_plan` gives 0.9289, 0.8247 and 9.684 s with 0.4.0 and now.

The generator's 48 satellites flew in six planes of eight. Neighbors in such a plane are 5,300 km apart, with the Earth between them, so `--crosslinks` selects
planes of twelve.

## The comparison

`experiments/hop-by-hop-bundles/` runs both designs on the production link layer in virtual time. One pass of 20 s has 100 Mbit/s down, 10 up, 5% loss and 30 ms.
Each crosslink takes 12 ms. Efficiency is whole bundles delivered over min(downlink, crosslink) after loss, so it includes the start-up, which is 3% of this pass
at six hops and 0.1% of a real one. Seed 1; at six hops, seeds 2 and 3 differed by at most 0.012 before the last change below.

| Crosslinks | Loss on each | Datagrams, at 1; 6; 24 hops | Bundles |
|---|---|---|---|
| 200 Mbit/s | 0% | 0.956; 0.944; 0.878 | 0.954; 0.940; 0.883 |
| 200 Mbit/s | 0.5% | 0.952; 0.942; 0.856 | 0.954; 0.940; 0.855 |
| 200 Mbit/s | 5% | 0.951; 0.893; 0.001 | 0.949; 0.916; 0.813 |
| 50 Mbit/s | 0% | 0.896; 0.885; 0.837 | 0.955; 0.938; 0.862 |
| 50 Mbit/s | 0.5% | 0.899; 0.866; 0.728 | 0.957; 0.927; 0.813 |
| 50 Mbit/s | 5% | 0.891; 0.658; 0.000 | 0.957; 0.910; 0.753 |

| | Datagrams | Bundles |
|---|---|---|
| First whole bundle, at 1; 6; 24 hops without crosslink loss | 0.30; 0.65; 1.64 s | 0.39; 0.73; 1.92 s |
| Five sources in turn, 2 to 6 hops: efficiency; mean completion | 0.925; 12.9 s | 0.954; 12.6 s |
| A relay killed, 4 hops, detour of 8: longest gap between whole bundles, seeds 1 to 3 | 1.1; 1.0; 1.4 s | 0.45; 0.45; 0.22 s |
| The same: efficiency | 0.89 to 0.91 | 0.93 to 0.94 |
| Data in one relay at 100 Mbit/s: one source; five | none | 10 to 13 MB; 30 MB |
| CPU s/GB of the whole simulation at 6; 24 hops | 10; 52 | 11; 49 |
| Code | 1,200 lines with routing, circuits and sharing; about 150 of them forward | 70 lines, without those three and without the parts listed below |

The credit window of the bundle design hardly matters: 100, 200, 400 and 800 ms gave 0.932, 0.940, 0.940 and 0.940, with 8 to 17 MB held. Most of that memory is bundles that
await their repair. Its gap after a relay's death flatters it twice. Its detour is static and needs no request, and the later relays keep delivering what they hold. The bundles
that died with the relay are not resent in the prototype at all.

**Bundles are the better transport whenever a crosslink is the bottleneck.** A datagram that a later hop loses has used the bottleneck in vain, and must cross it again. That
costs 6 points even on perfect crosslinks (the downlink's 5%, and 27 bytes of headers), and everything once the path loses more than the 55% that rate control takes for random loss.
With fast crosslinks the two are equal, until that same limit.

**We chose datagrams**, for what the table does not show:

- Custody needs a *contact* with the station, not just delivery: boot ids, ordered control messages, credit, an outcome for each bundle, and a cutoff that both ends agree on. Promise 3
  rests on those outcomes. Over bundles we would have to build that session again from end to end, with its own encryption, since a relay must not read the data. Over datagrams the
  engine changed in three places: it states a claim, obeys a grant, and leaves relayed contacts out of admission.
- A relay holds nothing, so its memory needs no policy, and a dead relay takes only packets in flight with it. At 1.2 Gbit/s the bundle design would hold 120 to 360 MB in each relay, by proportion.
- We expect laser terminals to correct errors themselves, so that a crosslink loses far less than 0.5%. We have no measurement of that.
- Repair on each hop can be added *below* the datagrams later (part 1 at the end), and should recover the loss on crosslinks. Nothing comparable adds a session to bundles cheaply.

## The design

**Hops and keys.** A crosslink is an ordinary `PeerLink` between two satellites, under their existing pair key. That gave sessions, replay windows, key rotation, failure detection and
a reliable control stream without new code. Its segments are relayed datagrams, sent unpaced. The downlink carries the source's datagram bare: the station authenticates it anyway, a second header would
cost 1.8% of the scarcest link, and the socket's thread selector already sends it to the source's thread. The path's description travels inside the source's encrypted beacon. The uplink needs a destination, and
must not let a stranger use the crosslinks, so it has a tag under the pair key of station and holder. It is not a session, because the station's contact with the holder may live on another thread. A recorded
uplink datagram can therefore be replayed as far as the source, which rejects it.

**Routes.** Path vector, with one route for each station and only the eight nearest. A holder advertises a pass only once it and the station hear each other, so a missed pass attracts nothing. An
advertisement spreads only where it is among the eight nearest, and only when it changes. The hop list prevents loops and enforces 24 hops. The plan supplies only rates and times to send beacons; each node
also searches the others at 32 beacons a second.

**Circuits.** A source's request follows its hop list, and leaves two neighbors in each relay's table (at most 4,096 entries). A datagram is accepted only from one of those two, so a mixture of old and new state
cannot loop. The state is hard: it ends by a message or with the crosslink. Refreshing soft state five times a second would have been about 11,000 messages a second in a fleet of 48. A change of route closes the contact
and opens another, so all recovery is the well-tested cutoff.

**Grants.** The holder orders the claims of each direction, and books each source at its route's planned rate until 85% of the link is taken. If the link stays underused for 1.6 s, it books the measured rate instead, and the next
source gets the rest. The grant is enforced where ranges are chosen (`DownlinkSelector`, and `PullPlanner` for the uplink), not in the link layer, where ranges would be stuck in a queue and no other station could have them. A source withdraws
its claim once its last bytes are read ahead. That is about 200 ms early, or roughly the time that the next grant and the next data need, so the handover needs no prediction. Feedback needs no grant. It has no
queue of its own either: it relies on the senders' short queue.

**Rate control** is the contact's own, from end to end, with three additions. A contact without data ignores delay, which is then another source's queue. A new grant restores the expected rate. And the holder limits each
source's rate to 10% above what the earlier ones leave, and raises that limit while its own packets see no queue.

**`transmit = "planned"`, `inhibit`, blind passes.** The transmit gate judges the next hop, with the crosslink plan's windows between satellites. A pass without an uplink is never advertised, so it carries only its holder's
data. An open contact used to disable blind sending; now only one with a downlink grant does. A relayed contact itself starts blind, because the holder has just heard the station. That saves one round trip.

**Clocks.** Routes and grants use none. Claims carry wall times and the request's send time, and the holder converts them if the clocks differ by 2 s or more. The pass's planned end only selects erasure coding.

**The survey after a disk loss.** The sign was a whole planned pass of *this* node over a silent station, which its disk does not record. Unplanned crosslinks can reach any pass, so with crosslinks the pass of *any* node counts. That alone
makes an ordinary restart wait, because a satellite does not know the others' passes and so never recorded them. It now records the time twice in a pass length, and at least every 30 s. Removing either half fails one test of
`CrosslinkDiskLossTest`. As before, a pass that the snapshot or the boot falls into is no sign. Gateways must get `crosslink_plan` before stations do.

**Old nodes.** A satellite of 0.4.0 would take any satellite whose beacon it understands for a station, send it data and stop sending blind. So crosslink beacons have another first byte, which it discards as malformed. A
station announces in its beacons that it accepts relayed contacts, and no other station's pass is advertised. Both cases are tested with the new code and the key unset, not with the 0.4.0 binary.

**Routing and admission.** Relayed contacts are left out of the contact graph, since other sources can take them. In return a holder with an admitted deadline goes first on its own pass, even before a higher priority of another node. Admission is
therefore safe, but ETAs are pessimistic.

**Status.** A push names the holder, `/v1/links` has `pass_holder`, and a planned crosslink without contact for 10 s is `crosslink_down`.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| Prefer the route with the highest rate. | A pass's rate changes reach a node later over a longer route, so the stale route around the ring looked faster, and each switch closed a contact. | Only crosslink rates count, and a route stays unless another is 1.5 times faster. |
| A relay can use the node's usual socket timing. | Each relay accumulated datagrams for up to 8 ms, which rate control read as a queue. Five sources over six hops: 0.95 simulated, but 0.81 on real processes. | 1 ms on satellites with crosslinks. With the rate limits of the next row, added at the same time: 0.952. |
| Sources that share a link can sort it out by delay. | One dip of the first source made the holder grant the second, then the third. They fell to between 4 and 47 of 100 Mbit/s each, and never recovered their order. | The holder limits the later ones. |
| The first source needs no limit. | At the start of a pass it measured its base delay behind the holder's full queue, and then sent twice the link's rate for the whole file. Efficiency 0.905, and the file 2 s late. | It is limited to 110% too, and a source that loses its grant in mid-file discards its read-ahead. |
| The holder can learn the link's capacity from the absence of a queue. | One false period raised it by 30% for good, and the surplus was granted to further sources: 0.937 instead of 0.951. | That estimate moves only the limits, never the booking. |
| 0.6 s is enough for a new source to find its rate. | It was measured while the previous source still drained, and lost a third of the link to the next one. | 1.6 s for the first measurement, one period for later ones: 0.953. |
| The limit can apply at the source. | It ignored the loss before the holder. At 5% on six hops, efficiency fell from 0.918 to 0.722. | The limit rises whenever there is no queue: 0.893, at a cost of about 0.002 for five sources. |
| A source should take every pass that it is granted. | It ran four contacts of 19 Mbit/s in all over two crosslinks of 10, and held passes that it could not fill. | It claims only what its first hops can carry. |

## Results

All are simulated, except where marked. Real processes ran on four cores of a loaded machine.

| Case | Result | Target |
|---|---|---|
| `crosslink_shared_pass`, seeds 1 to 3 | 0.953; 0.949; 0.950. Real processes: 0.952 before the last changes of the limits, and 0.944 after them, once each | 0.95 |
| `crosslink_relay_killed`: the push's delay against no kill | 0.54 s, and no duplicate byte | 1 s |
| `crosslinks_dead`: mean wait against no crosslinks | 1.000 | 1.02 |
| Mean wait in minutes, sun-synchronous: without rings; with; ideal | 44.0; **9.4**; 6.4, which is 96% of the ideal gain | 8 |
| Dawn-dusk | 60.7; **17.0**; 5.5: 82% | 8 |
| Walker | 58.7; **13.5**; 10.3: 97% | 12 |

The fleet runs are `planned_fleet.py --ring-mbps 1000 --simulate`, once each, before the last change of the limits. They compress time 100 times, but not the protocol's timeouts, so each 0.5 s of
cutoff detection counts as 50 s. That overstates the gap to the ideal sender; we have not measured by how much. All three miss their targets.

Dawn-dusk is one ring of 48, and we guessed that flows compete on its crosslinks. That is only a part: with ten times their rate, the wait is still 12.1 minutes against an ideal 4.2. The next suspect is that a node keeps one
route for each station, while these satellites crowd the few polar stations and their several antennas. We have not checked that.

Not measured: the fleet's waits on real processes, the antenna time that keeps today's wait, and the time of a restore.

## What remains

| Part | Work | Files |
|---|---|---|
| 1. Repair on each hop | Keep a crosslink's datagrams for two round trips, and repeat those that its reports show as lost. Repeated datagrams arrive late, so check the reordering window and the delay samples. The goal is the bundle column above, less 6 points where a crosslink is the bottleneck. | `session/connection`, a new `relay/hop_repair` |
| 2, 3 and 7. Sharing of crosslinks, several routes to one station, status | Done: see `crosslink-shares.md`, which replaces the routes, grants and rate limits above. | |
| 4 to 6. Plans, ETAs and the planner | Done: see `plan-distribution.md` and `crosslink-routing.md`. | |
| 8. Neighbors as caches for pulls | Done: see `neighbor-cache.md`. | |
