# Shares on every hop, and several routes to one station

## The problem

With rings of 1 Gbit/s, the mean waits were 9.4, 17.0 and 13.5 minutes, against 6.4, 5.5 and 10.3 for an ideal sender ([crosslink-forwarding.md](crosslink-forwarding.md)).
A fluid model of the same scenarios (`experiments/crosslink-routing-bounds/`) priced each restriction of routing, in minutes:

| Routes | Sun-synchronous | Dawn-dusk | Walker |
|---|---|---|---|
| Any, with the packets' headers | 6.7 | 6.1 | 10.8 |
| Any within 24 hops | 6.7 | 7.0 | 10.8 |
| The widest one to each station | 7.0 | 7.3 | 11.2 |
| The shortest one to each station, as built | 7.4 | 8.1 | 11.4 |
| Measured | 9.4 | 17.0 | 13.5 |

So our suspect, one route for each station, explained only 1.1 of dawn-dusk's 11.5 minutes. But the last row of the model was already beyond one target, so both routing and protocol had to change.

Traces showed the rest. Flows that crossed on a ring competed by delay. All routes of a source often left through one neighbor. And a holder without data of its own
noticed the end of its pass only after 1.3 s, because its idle contact reports rarely, so a dead pass kept attracting sources.

## Several routes: one session or several

| Option | For | Against |
|---|---|---|
| One session whose datagrams are spread over the routes | No change at the station; a route's death is only loss | Delays differ by up to 300 ms, which breaks loss detection and rate control |
| One session for each route, with a control stream above them | The contact outlives any route | Both ends must agree on when a contact ends, on which the promises rest. We found two races on paper. |
| **A primary session as before, and secondary ones for bundles only** | Custody sees the contact that it knows. Bundles may already arrive in any order. | The others close with the primary one, which costs about a round trip. |

Only the last was built. A subflow is a further `EncryptedShard`, and its index is in the high bits of the session number, which also separates the keys. A fifth subflow is never
relayed and probes for the node's own pass. That replaced the probing at doubling intervals, and finds unplanned passes too.

## Shares

Every node serves the circuits on its links in one fleet-wide order, and offers each what the earlier ones leave. Requests carry the lowest offer toward the station and grants toward
the source, so a share depends only on earlier circuits, and converges. A source's own circuits are ordered by length, so the same mechanism chooses its routes. A blocked circuit has
offer 0, which stops the news of other changes. Offers are divided by each crosslink's measured delivery, which replaced the holder's guess at a limit.

Mean waits in seconds of the run (`--push-hours 3`; times 100/60 for minutes), and of the former demo with rings, after each step:

| Step | Sun-synchronous | Dawn-dusk | Walker | Demo |
|---|---|---|---|---|
| Ideal | 3.74 | 2.04 | 4.40 | 1.7 |
| Before | 5.23 | 5.84 | 6.34 | |
| Shares, subflows, and claims that last until the read-ahead is sent | 4.53 | 3.62 | 5.29 | |
| A floor under the rate, the holder's requests for reports, and a balanced read-ahead | 4.40 | 3.36 | 5.14 | |
| Capacities from each link's queue | 4.40 | 3.36 | 5.12 | 11.5 |
| A contact without a share slows to a quarter | | | | 10.1 |
| No claim on a route that cannot start in time, and none that grows while it ends | 4.54 | | 5.30 | 7.8 |

Steps in one row were measured only together. The last two rows cost the planned fleets 0.15 s; the product's other changes of that hour may have a part in it. Slowing to a half gave
4.48 and 5.24. Slowing only when another source preempts gave 4.52 and 5.37, and was dropped.

## Wrong guesses

| Guess | What happened | Change |
|---|---|---|
| A limit is enough, and each contact finds its rate below it. | Two contacts behind one queue each drained it as if alone, and used 43 of 50 Mbit/s. | A floor of 98% of the share, while the queue is short and the share has been confirmed within 0.6 s. |
| A contact without a share needs no rate. | Its last repairs fell to almost 0 behind the next source's queue, and files finished seconds late. | A floor of a quarter. |
| That floor is harmless. | On a pass at a quarter of its expected rate, each such contact filled the link. | It is 4% under a long queue or heavy loss. |
| A link may forget its base delay after 8 s. | A source that had started behind a full queue kept it full. The holder then saw no queue, and raised 8 Mbit/s to 45 on a link of 4. | The base drifts slowly, and a contact with heavy loss pauses once. |
| The first circuit can be left to its own rate control. | On crosslinks below their plan it booked four times its rate on every other hop. | An overload lowers the link's offer. The worst random fleet went from 0.80 to 0.87 of the ideal gain. |
| The farthest waiting source should get the next grant first, as it needs the longest. | Three sources started at once, in the wrong order. | No circuit gets an offer before an earlier one that waits. |
| A source should release a route that falls silent. | At 27% loss that happened every few seconds. | Only the holder decides. |
| The ideal wait without crosslinks can be cut at the end of the run. | The run ends when the last file is visible, so the gain seemed far smaller: 16 of 32 fleets below 0.9. | It is cut at the end of the drain time. |

The random fleets 1 to 32 were used for tuning. Of 101 to 132, one (111) led to the third row above.

## What stands in the way

[crosslink-handovers.md](crosslink-handovers.md) continues from here.

**Time compression.** Dawn-dusk, 3 hours, waits 5.6, 5.0 and 4.7 minutes at 100, 50 and 25 times true speed. The ideal is 3.4, and the fluid model within 24 hops, with the downlink's loss on the crosslinks, 4.4.

**Dawn-dusk over 12 hours** waits 10.9 minutes against a target of 8. That fluid model gives 7.3. In two periods the pushes exceed the passes' capacity, and the queue multiplies every loss of
efficiency. In the worse one, passes were booked to 94% and busy for 88% of their planned capacity. What arrived was 0.88 of the capacity after loss and headers; the rest is cutoffs and repair symbols of passes
that last 3 s. A plan scheduled for the ring with the same antenna time gave 9.9 minutes against an ideal 4.5. We did not run the 12 hours at a lower compression.

**Short transfers over long routes.** The former demo has files of 0.5 s, passes of 4 s and round trips of up to 350 ms, and reaches an efficiency of 0.55. A new route needs three round trips before its first byte.
Opening the contact of the next source in advance would save one.

**Loss after the bottleneck** is still repaired from end to end. It is the ceiling of the random fleets with slow, lossy crosslinks.

**Real processes** were measured only on a machine with a load of 90 on 32 cores. The shared pass gave 0.911, 0.937 and 0.937, and the former design 0.930, 0.943 and 0.939 beside it. In the worst run, the
source six hops away stayed near 85% of the rate, and scheduling delays once passed for a full queue, which lowered the offer by a fifth for 2 s. With all three fleets running at once, 189 processes, the waits were
9.5, 14.3 and 11.4 minutes against 7.6, 5.6 and 8.8 simulated. We have not separated the machine's part from the protocol's.

On an idle machine, in three alternating runs on real processes, the shared pass later gave 0.951, 0.951 and 0.953, and the former design 0.949, 0.950 and 0.951. So the load had caused the shortfall.
