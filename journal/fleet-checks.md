# Independent checks on separate machines

## Problem

The lab and the simulator judge the product by its own traces, on one machine, where no fault drops the page cache.
This check was written from the requirements and `docs/` by a model that had not written the product. It uses neither the
lab's checker nor the traces. [docs/testing.md](../docs/testing.md) says how to run it.

All runs used virtual machines joined by user-space tunnels. Plain TCP from eight senders into one 8-core machine gave
2.4 and 3.2 Gbit/s on two machines, and processors differ by up to a factor of 2. Each figure is from one run.

## Power losses

Four orbital nodes, three stations and three gateways each had a 2-core machine. A machine without faults ran the
clients, MinIO and the emulators: MTU 1500, 100 to 300 Mbit/s, 3 to 8% loss, passes of 6 to 10 s with drift. A
directory fleet with one gateway and an S3 fleet with three shared the machines. A power loss dropped unsynced writes
and left connections open. It hit one machine or a whole role, between partitions and pauses; the table counts nodes.

The load ran for 270 to 300 s, with one node at four times the others' rate. From seed 7201 on, files were up to 80 MB
and the stores held 200 MB in orbit, 60 MB at a station and 120 MB at a gateway.

| Seed | Store | Power losses (orbital, station, gateway) | Submissions | Downlink bytes / pushed | Violations |
|---|---|---|---|---|---|
| 7101 | Directory | 110 (55, 40, 15) | 4,172 | 1.15 | 1: finding 2 |
| 7101 | S3 | 141 (55, 40, 46) | 4,807 | 1.13 | 2: finding 2 |
| 7201 | Directory | 82 (40, 28, 14) | 3,050 | 1.09 | 0 |
| 7201 | S3 | 109 (40, 28, 41) | 2,926 | 1.14 | 0 |
| 7301 | Directory | 144 (86, 41, 17) | 3,262 | 1.28 | 69: finding 3 |
| 7301 | S3 | 174 (86, 41, 47) | 3,547 | 1.23 | 2: gateways started before MinIO and exited, as documented |
| 7401 | Directory | 126 (53, 62, 11) | 2,884 | 1.23 | 0 |
| 7401 | S3 | 150 (53, 62, 35) | 2,972 | 1.27 | 0 |
| 7501 | Directory | 138 (66, 58, 14) | 3,333 | 1.58 | 0, but finding 4 |
| 7501 | S3 | 166 (66, 58, 42) | 3,310 | 1.33 | 0 |
| 7601 | Directory | 110 (45, 48, 17) | 3,546 | 1.21 | 0 |
| 7601 | S3 | 139 (45, 48, 46) | 3,267 | 1.25 | 0 |

No run lost an accepted file, or showed a partial, wrong, duplicated or reordered one. Four faults were fixed:

1. **Client commands hung forever.** Ten `obt put` processes still waited minutes after their gateway had lost power.
   A submission has no timeout, and the client sent nothing that could draw a reset. No check failed: the load
   generator did not exit. Commands now use TCP keep-alive. SIGKILL cannot show this, because the kernel closes the socket.
2. **`on_track` after the deadline**, in the first reply after a pause. Only a timer updated the status. The API now
   judges lateness when it reads a status.
3. **`queued` without a reason**, between a restart and the first status update.
4. **A small gateway nearly stopped.** No check failed, but p99 latency was 192 s against 25 s with three gateways, and
   almost nothing was published for three minutes. Partial files filled its 120 MB, and it admitted one further file, of
   any size, for each 2 s stall. A virtual-time test shows the same delay. It now admits every waiting file after 1 s.
   With seed 7601, p99 was 63 s against 14 s.

## Lost disks and rolling upgrades

The first checker knew nothing of lost disks, so it could not judge the loss of an orbital node's. It also ignored
executable bits, and transfers that stay unfinished at a gateway. With these added, `run_faults.py` ran three orbital nodes,
three stations and two gateways on one machine for 70 to 200 s. The gateways had 1 to 25 MB, so larger files went through
`spill/`. An upgrade run starts with release 0.1.0 on every node, and upgrades the gateways first.

| Seed | Store | Upgrade | Restarts | Of these, wiped or rolled back | Submissions | Findings |
|---|---|---|---|---|---|---|
| 8101 | Directory | Yes | 9 | 0 | 476 | Finding 5 |
| 8102 | Directory | No | 16 | 7 | 527 | None |
| 8103 | S3 | Yes | 12 | 0 | 471 | None |
| 8104 | S3 | No | 34 | 18 | 887 | Finding 5 |
| 8105 | Directory | No | 50 | 12 | 1,007 | None |
| 8106 | Directory | Yes | 29 | 12 | 1,104 | Finding 6 |
| 8108 | S3 | No | 54 | 25 | 1,270 | None |
| 8109 | Directory | No | 73 | 52 | 1,464 | A false alarm |
| 8110 | Directory | No | 18 | 0 | 667 | Finding 7 |
| 8111 | S3 | Yes | 15 | 0 | 684 | None |
| 8112, on e5ace35 | Directory | Yes | 16 | 0 | 528 | None |

No run broke a promise. Three faults were fixed:

5. **A gateway never listed the pulls that ended while it was down.** A first version of `check_listing` demanded that every
   node keep listing what it had listed. Promise 5 covers only the accepting node, and a restarted gateway may omit a
   mirrored status until it is sent again. The check now covers the accepting and the orbital node.
6. **A station counted a corrupt segment without any bit flip.** The metrics showed it, not a check. The guess was the new
   code for partial bundles; the cause was a one-byte symbol in erasure decoding, also in the release. The hash chain had
   rejected the segment.
7. **A pull that was refused at submission never reached the ground**, so no alert could fire.

The false alarm: every node had lost its record of a refused pull, and the checker took it for an overtaken one.

## Power losses with replaced machines

The set-up of the first section ran for 420 s. After the power losses, the machines of an orbital node, the busiest station
and an S3 gateway were destroyed in turn, and each was replaced by an empty one about 50 s later. Gateways had 120 MB.

| Seed | Commit | Store | Power losses (orbital, station, gateway) | Submissions | Push p99 | Violations |
|---|---|---|---|---|---|---|
| 8201 | 7ffa44f | Directory | 124 (72, 36, 16) | 3,557 | 50 s | 42 pulls unfinished: a full inbox |
| 8201 | 7ffa44f | S3 | 157 (72, 36, 49) | 3,533 | 39 s | 114 pulls unfinished: a full inbox |
| 8301 | 770eb14 | Directory | 124 (63, 50, 11) | 3,339 | 58 s | 0 |
| 8301 | 770eb14 | S3 | 148 (63, 50, 35) | 3,276 | 69 s | 2 orders unfinished: the clients stopped early |
| 8401 | 8685947 | Directory | 124 (52, 50, 22) | 3,824 | 32 s | 0 |
| 8401 | 8685947 | S3 | 162 (52, 50, 60) | 3,329 | 25 s | 0 |
| 8501 | e5ace35 | Directory | 125 (56, 55, 14) | 3,397 | 49 s | 0 |
| 8501 | e5ace35 | S3 | 150 (56, 55, 39) | 3,064 | 48 s | 0 |
| 9101 | 331ae35 | Directory | 131 (74, 41, 16) | 2,881 | 31 s | 0, but finding 8 |
| 9101 | 331ae35 | S3 | 156 (74, 41, 41) | 2,807 | 63 s | 0, but finding 9 |
| 9201 | b7e73e1 | Directory | 129 (76, 39, 14) | 3,416 | 22 s | 0 |
| 9201 | b7e73e1 | S3 | 156 (76, 39, 41) | 3,284 | 35 s | 0 |
| 9301 | 93df58b | Directory | 122 (70, 36, 16) | 3,468 | 12 s | 0 |
| 9301 | 93df58b | S3 | 153 (70, 36, 47) | 3,403 | 23 s | 0 |

- With seed 8201 the busy node's inbox, which the clients never empty, filled the share of its 200 MB that pulls may use. The
  first waiting pull gave that reason; those behind it gave misleading ones, such as `waiting for uplink capacity`. Later
  runs have 300 MB in orbit. The gateway of this run was replaced after the load had ended.
- With seed 8301 a replaced gateway accepted two orders while the clients still took it for unreachable, and they stopped
  50 ms later. Both pulls were `visible` at every gateway when asked afterwards. The clients now wait for such orders.
- The latencies include the outages of the replaced machines, so they cannot be compared with those of finding 4.
- With seeds 9101 and 9201 the gateway was destroyed under load, and replaced 8 s after the load had ended. In each fleet
  of 9101, 12 pushes of the destroyed orbital node were `failed`, as documented. In 9201 no push failed.
- Seed 9301 ran once. Its gateway was destroyed under load, and replaced 12 s after the load had ended. No push failed.

A comparison with the promises before seed 9101 found four gaps in the checker, which are now closed. An accepted transfer
could become `refused` without a cause. Orders from the ground had no check of their order of acceptance. An early report of
`visible` showed only in a complete listing. An `infeasible` transfer could miss its deadline without becoming `late`. Two
90 s runs on one machine (15b74ec; seed 9001 on a directory, 9002 on S3; nine lost disks each) raised no false alarm.

Seed 9101 showed two faults that no check reports. Both were fixed in 93df58b:

8. **A slow HTTP upload did not learn that it was refused.** The node refused a push from its headers, discarded the body
   for 2 s, and closed the connection. A client that reads only after it has sent everything then got a reset. One push of
   78 MB was retried for 126 s, and left 57 refused transfers. On loopback, a body that took 1 s got the refusal, and one
   that took 3 s did not. The API's description recommends `Expect: 100-continue`, which these clients do not send.
   The node now discards a refused body for as long as 64 KiB arrive each 2 s.
9. **A gateway's view of another's storage was stale.** Over a minute after the last transfer, two gateways exported
   `obt_storage_used_bytes` of 37 MB for the third, which itself reported 0. A gateway reported its storage only with
   statuses that it owned; it now also reports it after each release.

Neither recurred with seed 9301. Every refused transfer that a node listed had reached its client as a reply, against 56
that had not with seed 9101. The run does not show that a refused body took over 2 s: the only slower refusal (76 MB, 8 s)
overlapped power losses of its node. In one sample, 20 s after the last transfer, each S3 gateway exported
`obt_storage_used_bytes` of 0 for all three.

The simulator ran beside seeds 8301 to 8501. Each commit got 200,000 fresh seeds, and three of them failed each time.

| Commit | Fresh seeds | Failures | The previous row's seeds, run again |
|---|---|---|---|
| 770eb14 | 1000001 to 1200000 | 1030121: a push never finished. 1157165: a retried ground order appeared twice. 1159713: pulls out of order. | |
| 8685947 | 1200001 to 1400000 | 1222314: a push stayed `active` at a gateway. 1237816: a push failed without a proof of order. 1257100: pushes out of order. | All pass |
| e5ace35 | 1400001 to 1600000 | 1416315: a station still lists a pull. 1425408: pulls out of order. 1514219: a `.states` file was never deleted. | 1237816 fails |

In 1425408 a wipe lost a pull that no gateway had listed, its successor became visible, and a rollback then restored the
disk from before the wipe. Each inbox was in order by itself, which the promises permit but the lab's checker does not.

## After the rewrite of order, custody, storage, links and compression

The load had no compressible push, so it could not have produced a delta. It now has a series of bf16 checkpoints in each
direction. The checker became stricter where the design promises more, and no rule was relaxed:

- Ground requests keep their order of acceptance across gateways, and survive the loss of a gateway's disk.
- A push that a gateway has listed is not overtaken after its node loses its disk.
- `recovered/` is listed and hashed. A file there, or an unproven order, needs a lost disk.
- Every state but `visible` needs a reason, and the resend bound counts compressed bytes.

The layout is that of the first section, with 4 cores for orbital nodes and gateways, and a separate machine for the
emulators. Each run was made once. From seed 10301 on, the gateways sent with a delay of 20 ms, and two or three stations'
disks were limited to 1,000 operations a second. 5807de6 and ac733f7 are branch commits that were rebased before they landed,
as 2485e41 and e2d4d43.

| Seed | Commit | Load | Further faults |
|---|---|---|---|
| 10101 | a2aed99, before chains | 200 s | Pauses and partitions |
| 10201 | 5807de6 | 230 s | Pauses, partitions, and 12 wipes and rollbacks of single machines |
| 10301 | 5807de6 | 320 s | Pauses and partitions. The busiest station and orbital node were destroyed 4 s apart, and replaced after 100 and 47 s. |
| 10401 | ac733f7 | 180 s | All orbital nodes wiped during a station's partition; all gateways wiped; a one-way partition; each role rolled back |

| Seed | Store | Power losses (orbital, station, gateway) | Submissions | Visible deltas (push, pull) | Downlink bytes / compressed pushes | Push p99 | Violations |
|---|---|---|---|---|---|---|---|
| 10101 | Directory | 10 (2, 6, 2) | 1,939 | 178, 41 | 0.99 | 21 s | 0 |
| 10101 | S3 | 13 (2, 6, 5) | 1,960 | 178, 45 | 1.01 | 23 s | 0 |
| 10201 | Directory | 38 (29, 5, 4) | 1,732 | 189, 43 | 0.97 | 11 s | 0, but finding 10 |
| 10201 | S3 | 42 (29, 5, 8) | 1,914 | 187, 40 | 1.05 | 16 s | 0 |
| 10301 | Directory | 107 (60, 36, 11) | 3,308 | 233, 36 | 1.42 | 57 s | 0 |
| 10301 | S3 | 129 (60, 36, 33) | 3,222 | 233, 38 | 1.41 | 54 s | 0 |
| 10401 | Directory | 22 (12, 6, 4) | 1,836 | 54, 29 | 1.01 | 23 s | 0, but findings 11 and 12 |
| 10401 | S3 | 30 (12, 6, 12) | 1,626 | 50, 27 | 1.09 | 28 s | 0, but findings 11 and 12 |

A ratio can be below 1, because abandoned and lost pushes count as pushed. With seed 10301, 105 pushes of the directory fleet
were `failed` after the two destructions, and 73 transfers of both fleets disappeared with the orbital machine. The promises
permit both. The streams waited for the destroyed station until its replacement answered. No run produced a `recovered` file
or an unproven order, so only the checker's own tests exercise those rules.

The exceptions for lost disks hide three faults, which showed when the excused histories were read:

10. **A wiped gateway offered tickets while it was still reading the pull log.** Twelve ground requests that had been visible
    for up to 174 s were offered again to nodes that had lost their disks. The nodes started to receive them, and ended them
    as `refused` when the outcome followed. Fixed in e2d4d43, and absent with seed 10401.
11. **`/v1/status` on a wiped or rolled-back gateway answered before it had caught up.** For 1 to 3 s it omitted hundreds of
    finished transfers, and after a rollback the S3 gateways gave 34 unfinished states for finished ones.
12. **A wiped node can receive the ticket of a finished pull**, without any loss at a gateway. Six such pulls became `active` and then
    `refused`; none appeared again. The likely source is an offer that a station kept for the node's next pass. That is not confirmed.

### The last run

Seed 10501 ran once, on ab1658c. After 180 s of power losses, pauses and partitions, the machines of the busiest orbital node,
an S3 gateway and the busiest station were destroyed in turn, and each was replaced after 50 s. That delayed the last 26 power
losses and a gateway's wipe beyond the 360 s of load, so a second client session (seed 10502, 120 s) covered them. It read the
events from cursor 0, which the checker takes for repeats. Events were therefore checked for each session by itself.

| Store | Power losses (orbital, station, gateway) | Submissions | Visible deltas (push, pull) | Downlink bytes / compressed pushes | Push p99 | Violations |
|---|---|---|---|---|---|---|
| Directory | 103 (52, 36, 15) | 4,737 | 290, 155 | 1.19 | 18 s | 0 |
| S3 | 131 (52, 36, 43) | 4,529 | 226, 148 | 1.24 | 58 s | Finding 13 |

The five promises held. No push failed, and every accepted transfer became final. Each incomplete or stale listing of finding 11
now carried `is_catching_up`. Finding 12 recurred once.

13. **Open: a gateway rejected its own event cursor after a power loss.** It had issued the cursor 0.5 s before the first of two
    power losses, and lost no disk. Afterwards events 419 and 420 were exchanged. Three clients were told that the cursor was from
    another disk, and received the earlier events again. The likely cause is that `catalog.sqlite` uses `synchronous = NORMAL`, so
    the order of its last rows is not durable. It was not reproduced.

One S3 gateway logged `delta_skipped`, because a key below `shards/data/` did not exist. No pull failed for it. The cause is unknown.

## Restart of a station

One link of 300 Mbit/s with 5% loss and a 46 ms round trip, and a backlog. Times are from the start of the process.

| Event, 16 restarts after SIGKILL | Minimum | Median | Maximum |
|---|---|---|---|
| The API answers | 26 ms | 38 ms | 55 ms |
| The station's `used_bytes` grows (target: 300 ms) | 201 ms | 279 ms | 401 ms |
| The orbital node's `custody_bytes` has grown twice | 380 ms | 517 ms | 669 ms |

Five of the 16 missed the target. After 16 power losses the API answered in 44 to 118 ms, and the last event took 388
to 720 ms. A first version timed the link's received bytes and got 44 to 119 ms. That was wrong: it counted packets
that the node was sending anyway.

A contact now starts with small fragments. With that, 48 restarts on one machine (one-way delays of 23 and 30 ms, down for
0.5 or 3 s) took data after 88 to 157 ms. The earlier version was not run on that set-up, so the gain is not isolated.

## 48 x 12 with machines destroyed

The 48 orbital nodes and their emulators ran on 16 machines. The 12 stations, the gateways and an 8-node MinIO cluster
without parity had an 8-core machine each. Round trips were 80 ms from station to gateway and 120 ms between stations.
During 120 s of load the busiest station's machine was destroyed, and about 40 s later a gateway's. Ingest counts
pushes reported as visible until second 120, from second 20 (mixed) or 30 (checkpoints).

| Run | Traffic | Gateways | Change | Offered Gbit/s | Ingest Gbit/s | Result |
|---|---|---|---|---|---|---|
| 1 | Mixed, 106 files/s | 4 | | 2.8 | 0.87 | Did not drain in 60 s |
| 2 | Mixed, 114 files/s | 8 | Request lane | 3.9 | 2.26 | 786 transfers left after 120 s |
| 3 | As run 2 | 8 | Takeover by the owner only; no abort of completed uploads | 3.8 | 2.33 | 408 left when stopped, after about 100 s |
| 4 | Checkpoints of 150 to 300 MB, and pulls | 8 | Slower polls; batches of 32 | 3.6 | 2.79 | All final, no violation |
| 5 | As run 4 | 8 | More load | 4.2 | 3.05 | 11 of 429 left after 200 s |

Runs 1 to 3 had an error in the set-up: a pair without a planned contact had no emulator, so its nodes talked directly.
A checkpoint run with the same error was discarded. `check_emulation` now detects it.

The target is 2.84 Gbit/s. Run 4 missed it, and run 5 reached it without finishing: the second S3 series below overloaded
the same machines while it drained. Seven of its 11 transfers became visible afterwards; the node with the other four had
been stopped. During that overload three downloads had a wrong digest. Each was the digest of a prefix of the right
content, and each object was correct when read again. The watcher had not noticed truncated responses, and now does.

- In run 1 a small request took 20 to 1,200 ms. Log records and small objects queued for 16 threads behind 8 MiB parts,
  and shard reads for 4. They now have a lane of 64. Its gain by itself is unknown: run 2 also doubled the gateways, and
  its watcher no longer read every object through one MinIO machine.
- In run 2, `strace` showed idle gateways sending `CompleteMultipartUpload`, an abort and `HEAD` for other gateways'
  objects. Every gateway took over any batch older than 500 ms, so a slow store got up to eight times the requests. Now
  only the node's own gateway does, or one with a file to publish. Those requests disappeared, but ingest barely moved:
  the guess that they were the bottleneck was wrong.
- In run 3, two thirds of one gateway's requests were log reads, mostly polls of streams that it did not serve. These
  now run every 5 s instead of 0.5 s. A batch of up to 256 objects a stream reported nothing for tens of seconds, so S3
  batches now hold 32. The mixed load was not repeated after these two changes.
- **What remains:** one orbital node's objects are completed one after another, so a burst of small files drains at one
  file for each store round trip, and large files of that node wait behind it.
- With 1,500-byte packets, the busy nodes' passes planned at 600 or 1,200 Mbit/s carried 190 to 400 Mbit/s, and those at
  300 about 265. This agrees with the tunnels' known packet rate, but was not isolated.

## Ingest by gateway count

48 orbital nodes in permanent lossless contact offered files of 32 to 64 MB faster than the gateways could take them,
with 80 ms from station to gateway. The figures are Gbit/s reported as visible between seconds 10 and 24, with the offered
rate in parentheses. The runs were stopped without draining; contents and order were checked.

| Gateways | A local directory each | MinIO, 8 GB a gateway | MinIO, 700 MB a gateway, 11 stations, beside run 5's drain |
|---|---|---|---|
| 1 | 2.64 (4.6) | 0.31 (4.6) | 0.22 (2.9) |
| 2 | 4.19 (9.2) | 0.65 (9.1) | 0.69 (5.6) |
| 4 | 7.53 (18.5) | 4.19 (13.1) | 2.41 (10.0) |
| 8 | 9.75 (33.1) | 7.11 (13.2) | 5.45 (13.2) |

Separate directories are not one archive; they measure the gateways without MinIO. They reached 79%, 71% and 46% of
linear, against an aim of 80%.

- One gateway took as much as plain TCP did through its tunnel. It used 1.2 cores, and its event loop 0.46 of one.
- With eight, the stations' tunnel processes used 48 to 93% of a core and the gateways' 29 to 54%. The likely limit is the
  12 stations' tunnels, which carry every byte twice.
- **Open fault:** an overloaded S3 gateway publishes far less than it could: 0.3 Gbit/s, against 0.9 to 1.0 for each of
  four or eight. Its tunnel process was at 85% of a core. The likely cause is that the stations' packets, whose rate
  ignores loss, displace the TCP uploads on the gateway's one interface. A smaller `storage_bytes` was expected to stop
  the stations and did not help. The cause is not confirmed. Next: limit the stations' credit by the upload rate, or give the
  store its own interface.

**Extrapolated, not measured:** at 0.46 of a core for 2.64 Gbit/s, one event loop saturates near 5.7 Gbit/s, so 31 Gbit/s
needs at least six gateways, with ground packets of the size used here (up to 9,000 bytes).

Later runs found the causes: see [gateway-overload.md](gateway-overload.md) and [archive-scale.md](archive-scale.md).

The catalog now uses `synchronous = FULL`. It interleaves rows from the journal and from the archive, so only the database knew
their order. The fleet check was not repeated with that change.

## After the archive's epochs, staging in any order and compressed restores

The load had no file of several parts with a base, and never deleted or restored a push. `--retention` adds three checkpoint
series (one of directories), restores from orbit and from the ground, and a prune every 2 s for each node. A file may now be absent
only if a prune named it, or covered it and got no reply. The layout is unchanged, with 3 or 4 cores for each node, TLS, and 120 MB
on each gateway, so that large files spill. Each run was made once. The reviewer wrote none of the product before seed 11201, and then
wrote the fixes below.

| Seed | Commit | Load | Largest file | Faults besides power losses |
|---|---|---|---|---|
| 11101 | d81e3c5 | 200 s | 70 MB | Paused gateways; gateways cut off from each other, the stations and S3 |
| 11201 | 4ff5622 | 200 s, above the busy node's link capacity | 180 MB | A backup under load, restored 30 s later; a paused gateway |
| 11301 | 94f6a5e before its rebase | 230 s | 150 MB | The machines of an S3 gateway and the busiest orbital node were replaced, and a station was wiped. That delayed a partition, a gateway's wipe and the last power losses beyond the load. |
| 11401 | abac98d | 190 s | 150 MB | As 11201 |
| 11501 | 448ef6a | 310 s | 150 MB | Paused gateways; partitions, also 15 s from S3; a wiped station, gateway and orbital node; a replaced S3 gateway's machine. All under load. |
| 11601 | e42c5f3 | 170 s | 150 MB | A paused gateway; a partition; a wiped station and gateway; a replaced station's machine. All under load. |
| 11701 | 0309106 | 100 s | 150 MB | A paused gateway; a partition; a wiped gateway. Later commits were not checked this way. |

| Seed | Store | Recorded restarts (orbital, station, gateway) | Submissions | Visible deltas (push, pull) | Push p50, p99 | Findings |
|---|---|---|---|---|---|---|
| 11101 | Directory | 36 (14, 19, 3) | 2,306 | 173, 276 | 1.0 s, 10 s | None |
| 11101 | S3 | 42 (14, 19, 9) | 2,193 | 172, 280 | 0.8 s, 8 s | None |
| 11201 | Directory | 16 (4, 3, 9) | 2,379 | 90, 343 | 2.7 s, 59 s | 14, 15 |
| 11201 | S3 | 34 (4, 3, 27) | 1,795 | 64, 236 | 32 s, 146 s | 16. The gateways first started before MinIO, and exited as documented. |
| 11301 | Directory | 15 (7, 4, 4) | 1,796 | 62, 125 | 0.6 s, 17 s | None |
| 11301 | S3 | 20 (7, 4, 9) | 1,753 | 72, 123 | 0.6 s, 56 s | None |
| 11401 | Directory | 17 (8, 3, 6) | 2,122 | 43, 307 | 0.7 s, 28 s | None |
| 11401 | S3 | 29 (8, 3, 18) | 2,024 | 43, 317 | 0.9 s, 28 s | 17 |
| 11501 | Directory | 29 (13, 10, 6) | 3,044 | 112, 476 | 1.5 s, 16 s | None |
| 11501 | S3 | 34 (13, 10, 11) | 2,871 | 108, 474 | 1.0 s, 14 s | None |
| 11601 | Directory | 16 (8, 5, 3) | 1,794 | 33, 369 | 1.2 s, 36 s | None |
| 11601 | S3 | 20 (8, 5, 7) | 1,717 | 24, 379 | 1.1 s, 36 s | None |
| 11701 | Directory | 17 (8, 6, 3) | 975 | 14, 105 | 1.1 s, 15 s | None |
| 11701 | S3 | 21 (8, 6, 7) | 1,053 | 15, 103 | 0.6 s, 14 s | None |

`check_records.py` knows nothing of a restored store. With seeds 11201 and 11401 it reported the files and deletions that the backup lacked,
under durability, deletions, outcomes, states and deadlines. Its checks of contents, paths, uniqueness, order, events and resends passed. A one-off script
then required that all nodes agree on each transfer's last state, that each `visible` push is in the store or pruned, that no `abandoned` one is, and that
only transfers from between the backup and the restore had failed. Restores of pushes were exempt from that last rule.

14. **A file that had returned left `ls` and `latest` for good.** The gateway wrote a lost checkpoint back from its base. The catalog's indexer
    later read the older record of the loss, and wrote it over the database's row. The check of missing files skipped that row, because the journal was
    newer. The hourly indexing would have done the same to a file that an operator had copied back. No test indexed the log after a return.
15. **Abandoning a file that had just returned left its object unlisted.** The request is now refused.
16. **Three gateways handed their nodes to each other 21 times for a slow disk.** Their commits were waiting for spill writes to one busy MinIO. A gateway
    with spilled ranges no longer judges its disk. Seed 11401 had no handover, but also less load, so its latency does not isolate the gain.
17. **As finding 15, with the abandonment during the write.** The gateway now removes the object after the write. An abandonment at another
    gateway in the last 5 s of the write can still leave it.

### Rolling upgrades and accidents on one machine

Four loaded fleets (two orbital nodes, two stations, two gateways; both stores) were upgraded from 23e9e9e one node at a time, between kills and pauses.
One orbital node stayed old, and `obt archive format` ran under load. Their 5,787 submissions broke no promise. One alarm was the new checker's: a restore
that is requested after its file's deletion is `failed`, as in the release. The checker now permits that if the prune started before the acceptance.

Directed accidents on real processes covered bases that were edited through their hard link, pruned, unreadable or lost with a restore; staged files that were
damaged before their staging resumed; old gateways after new ones; and deltas against a pulled checkpoint whose source was then deleted. They found one fault:

18. **`obt verify` exited with 1 once a resent base had been collected.** It counted the base as a vanished file. Its advice, `prune --vanished`, recorded a
    deletion of the base's key, so a later prune could have removed the same base while a delta needed it.

Two wrong guesses: a node that still listed a returned file as `failed` was only waiting for the next query, which takes up to 20 s; and the bases of
an old orbital node's backlog are not leaked, but stay until two more of its pushes are visible.

The review of the simulator's checker found three exemptions that were broader than their limit, and weaker than at 23e9e9e. A restore excused every repeated
sequence number and every second publication, also after `obt archive accept`. A decommission excused every later repair. Their authors narrowed all three.
