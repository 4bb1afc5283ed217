# Stream order when the source has lost its disk

## Problem

A stream's order is a chain of predecessor ids on the orbital node's disk. After a wipe or a rollback the chain forks.
Release 0.1.0 collected the older branch from the ground nodes, gave up on a silent one after 1 s or 30 s, and published
whatever turned up later under a later sequence number. A reader that takes the highest sequence for the newest
checkpoint then gets an old one. Pulls had no protection at all. The lab's checker exempted both.

Overtaking itself cannot be ruled out: the first file of a new stream looks exactly like the first file after a wipe
whose older sibling sits at an unreachable station.

## Options for pushes

These were compared by counterexample; only the last was built.

| Option | Why it lost |
|---|---|
| Wait for every ground node without limit | One destroyed station blocks every stream after its node's next restart. |
| Compare ids | They come from a clock, and a node that lost its disk may have lost its clock too. |
| Ask the node which file it still knows | Wrong when a second loss brings back the disk from before the first. |
| Epochs that the ground hands out | A node accepts files before its first contact. |
| **Require a proof, and fail visibly without one** | Chosen. |

The proof uses the ids and the node's knowledge together (`docs/disk-loss.md`). Each alone survives one kind of fault, so a
wrong order now takes two disk losses and a backward clock step. No observer can tell that history from a legal one.

A failed push may be the only copy of a checkpoint, so `obt get` reads it from the gateway's custody store.

Two details were not obvious. The stream's position must remember the last *visible* file: otherwise abandoning a late
file makes its successor look like the stream's natural continuation. And the proof for the newer branch must be
recorded when the older one is published, or it waits for another pass.

## Waiting for the right stations

With no fork in view, the gateway waited 1 s for a silent station, so a 20 s partition was enough to be overtaken. Waiting
30 s after every restart would tax the common case. The node now reports the end of the last contact on its disk and its
boot time, and the gateway waits only for a silent station with a planned pass between the two. Recording every contact
failed the test that an idle node's disk stays flat, so a node records one only while it has transfers.

## Pulls

The first idea was to let the gateway withhold its reply. But an order can wait in a station's mailbox with its content
prefetched, so the node has to hold publication itself. It asks once for each stream and boot, beside the first request.
A pull can be repeated, so a late one is refused and does not block its stream. Holding without exception made a
prefetched shard wait out an archive outage after every boot, so an unreachable gateway counts like a silent station.

## What the simulator found

With one or two disk losses and a partition forced into every seed:

| Version | Seeds | Failed | Causes |
|---|---|---|---|
| First | 2,000 | 42 | The gateway forgot an audit whose reply was sent between passes, and started its 30 s again. A rollback to a disk with an open audit put lost pulls first. An older branch with a lost manifest and a higher id was no evidence of a fork. |
| Second | 6,000 | 10 | Eight from a mistake in the checker. One late pull was queued behind a newer one, so the node now remembers an audit that not all ground nodes answered. One had two losses and a clock step. |
| Third | 8,000 | 1 | Two gateways disagreed on whether an order was adopted, so it arrived as new after its successor. |
| Fourth | 6,000 | 0 | |

In 28 of the first 2,000 seeds a push failed for lack of a proof. Two of those had a single loss and nothing newer visible:
a wipe, a clock step and a restart, after which the clock had caught up. That is the price of not guessing.

Ordinary seeds then showed another needless failure, twice in about 7,500: a rollback, and a push whose predecessor's manifest
was lost. Ids now end in 24 bits that identify the process, within which they always ascend. With a restart between the visible
file and that push there is still no proof, and the simulator reports the failed push.

Three of the next 200,000 ordinary seeds failed. `SimulationTest.KeepsPromisesInRareCases` keeps them.

| Seed | Cause | Fix |
|---|---|---|
| 1157165 | A gateway answered a manifest query with an order that it had not committed, then crashed. The client's retry became a second pull. | Such manifests are omitted. |
| 1159713 | The node forgot its last order in a restart, so a lost order counted as new and went behind its successor. | The last order of each gateway and stream is stored. |
| 1030121 | Unrelated to forks. After a pause, a station's contact closed and opened within one loop iteration. That emptied its send queue, but its view of the ground did not change, so nothing refilled it. | Emptying a send queue announces its entries again. |

So did three of the 200,000 after those.

| Seed | Cause | Fix |
|---|---|---|
| 1257100 | No disk was lost. A blind pass lost three manifests, and the third push was abandoned at the gateway. Its placeholder had no predecessor, so the fourth push overtook the first two. | A placeholder needs the node's word that it lost the push. The price is that the stream of a node that never returns stays blocked. |
| 1222314 | A partitioned gateway kept a mirrored status, because the owner published the push and was then destroyed. | It reads the log when the node reports a release that it does not know. |
| 1237816 | A power loss and a rollback left a push without a proof of order. It appears to be the case described above. | None; the push fails visibly. |

## Eleven more seeds

Four seeds were known to fail, and 7 of seeds 2,000,001 to 2,800,000 did. They had five causes.

| Seeds | Cause | Fix |
|---|---|---|
| 1237816, 2099906, 2219324, 2268725 | A restart, a lost manifest and a rollback left a complete push without a proof. | An id also carries the tag of the process that wrote the stream's last push before the boot. The predecessor's id counts too. |
| 2189479, 2335554 | The first push after a wipe was abandoned. Its entry was released, which ended the wait for the older branch. | The wait outlives the entry. |
| 1425408, 2155988, 2276670 | A lost pull was published although the request that it names as its predecessor was missing. The checker saw it only when a second loss brought that request back. | The gateway waits 120 s for the request. The node then refuses the pull and its successors. |
| 1514219 | The failed removal of a cancelled upload was retried only by the next upload. | A timer, which runs while an upload exists. |
| 1416315 | After two quick restarts, each end of a ground link paired with the session that the other had just closed, for 30 minutes. | After such a close, only an echo opens a contact for 2 s. |

Wrong guesses: 1425408 was taken for the documented limit of inboxes, and 1416315 for a leak in the shard cache. Statuses
are sampled once a second, so a contact that reopened about 20 times a second looked like one with a period of 7 s.

The tags are in the id because a manifest field would change the signed format, and is lost with the manifest. A boot
counter was rejected by counterexample: two branches from one snapshot count the same numbers. The tags leave 15 bits
for the counter within a millisecond, so an overflow advances the id's time. A push still lacks a proof if all pushes of an
intermediate process were abandoned, and its predecessor from its own process lost its manifest.

With these fixes, 3 of seeds 3,000,001 to 3,400,000 failed. In 3117928 a restart made the node forget that it had seen a
lost pull, so it published one without a gateway; that evidence is now stored. In 3014440 and 3335657, which are not fixed,
a station withdrew ranges that only a gateway held, and the node resent them more than 10 s after that gateway's outage.
The suspected cause is a signal from the outage that waited in a mailbox.

Two limits were reconsidered, and stay:

- **Two losses and a clock step.** "V, wipe, X, restart" and "X, wipe and step, V, rollback" give the ground the same ids,
  manifests and answers. Failing the second visibly would fail the first, which has one loss and a correct clock.
- **Abandoning a push without its manifest while its node is away.** Only that manifest says whether earlier pushes exist,
  and a node that never returns looks like one that is late. Seed 1257100 is the counterexample to going on.

## Abandoning after a restart

A node could store that a push was never sent, and so abandon it alone after a restart. A rollback restores that record
after the file has become visible, and the node would report `abandoned` for it. The wait for the archive stays.
