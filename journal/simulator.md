# The simulator and what it found

## Problem

The faults that lose data need a crash within a millisecond of a sync, or three failures in a row. Real-process runs
cost seconds each and cannot be repeated exactly.

## Decisions

**Check durability by recovery, not by bookkeeping.** A trace can only show that the code believed a range was
synced. At every signal the simulator instead copies the synced bytes, opens them with the production store and reads
the range. With the data file's sync removed, 328 of 500 seeds fail at the first signal; no power loss has to fall into
the window. Pages are shared between copies, yet copying the page map took 70% of a large scenario's run, so a run now
stops auditing after 2 GiB.

**Worker processes, not threads or one process for each seed.** An assertion or a crash must name its seed, and
fresh memory is expensive. The first version limited a seed's CPU time. That missed a self-deadlock on the catalog's
mutex, which uses none: all workers slept for ten minutes, and the bug reached the main branch. The limit is wall time
now.

**Aim faults at activity.** The first generator drew fault times uniformly, and code that had never run passed 971 of
1,000 seeds; most of the other 29 were errors of the checker. Most faults hit idle nodes. Faults now fall mostly into
passes or just after a node's next custody event, each seed favours two kinds of fault, and three in ten have an
archive outage. The fork and multi-gateway defects below needed these. The changes were made together, so their
separate gains are unknown.

## Deliberate bugs

`scripts/check_mutations.py`, seeds that report the matching promise:

| Bug | Earlier generator, of 500 | With bit flips right after activity and larger files, of 2,000 |
|---|---|---|
| Signal before the sync | 328 | 1,359 |
| Freeing on a link report | 444 | 1,763 |
| Publishing unverified | 2 | 30 |
| Publishing out of order | 2 | 35 |
| Resending acknowledged ranges | 256 | 1,049 |

The two publication bugs are rare because they need a flip in a staged, hard-linked payload, or a manifest that
overtakes its predecessor's. The 200 seeds of the test suite can miss them, so the script runs 2,000.

## Defects found

| Symptom | Cause | Fix |
|---|---|---|
| After a wipe and a clock step, a newer file was published before an older one | Branches were ordered by id until the source had been asked | A fork waits until the source has said which branch it knows |
| After a rollback, files were published before their own ancestors | The placeholder of a lost manifest had no predecessor | It follows the pending files with lower ids |
| A stream stayed blocked behind an abandoned file | It was abandoned before its stream was known, so the stream had no decision | The decision is logged when a successor names it |
| An accepted push was lost to one flipped bit | After a power loss, recovery took the journal's last commit for torn | See [custody-store.md](custody-store.md) |
| A pull ordered from the ground vanished with its gateway | It had one copy until the node adopted it | Every gateway gets the order |
| A gateway listed a transfer for ever | Its status was mirrored from a gateway that was then lost, or the pull had ended elsewhere | Gateways ask the owner or the source |
| A finished pull was sent again, and stayed on a station | A late request reopened it, and nothing closed it again | Late requests are ignored, and a reopened pull is audited |
| Acknowledged ranges were resent from orbit without a loss | A gateway that returned from a partition reported every station as long silent | Silence counts only while the gateway hears some node |
| Two stations sent a replica back and forth | A fragment overtook its sender's older signal | A signal cannot revoke a replica that has just arrived |
| A pull waited for storage for ever | Its own successor held the reservation | The predecessor takes it back |
| A station listed a push for ever | Its only fragment was corrupt, and the source had lost the file | An empty entry that the gateway does not know is released |
| A pull stayed active on the ground after it had ended | After a wipe and a clock step, its final manifest had a lower revision | A final manifest has the highest revision |
| Two ground orders of one stream became visible in reverse | One overtook the other on the way to the owning gateway | An order names its predecessor |
| The ground listed a visible pull as refused | The refusal left the node before it was durable, and a power loss undid it | A final manifest waits for its commit |
| A fork deadlocked, after a fix above | The new branch waited for the old one, whose abandoned first file ranked it second | Abandoned predecessors share their successor's rank |
| A payload file stayed on disk | A failed removal was not retried | It is retried |

## Wrong checks

These checks reported correct behaviour: a station's signal also covers what its gateway holds; a copy of an
abandoned transfer may be evicted; a node that has released a transfer has forgotten its acknowledgments; a rollback
restores evicted ranges; and a pull's
receiver may demand a lost range before it signals the loss. Each exception is as narrow as its cause, and the deliberate
bugs were run after all but the one for rollbacks.

Three findings became stated limits in [promises.md](../docs/promises.md) instead of fixes: the order of pulls after the
orbital node loses its disk, a fork while a ground node is unreachable, and stale demands after a station's pause.

## Cost

A random seed takes about 0.1 CPU s (12,000 seeds in 1,197 s, on a loaded machine). The checker and the metrics take
3.7 CPU s for a synthetic run of 1,160 nodes, 51,200 transfers and 4.9 million events.

By 0.5.0 a seed took 0.28 s, and `-O1` was as fast as `-O2`. The profile was flat. These changes together took 80 seeds from 22.7 to 16.9 CPU s, in one run each on a
loaded machine, and left the event logs of 35 seeds unchanged. The shares are from the profile; the changes were not timed one by one.

| Waste | Share | Change |
|---|---|---|
| The store's reserve drew a Mersenne Twister value for each byte | 5% | SplitMix64, a word at a time |
| Each durability audit copied the page maps twice | 4% | They are copied on write. |
| The drain replayed every journal each second, while it only waited for a problem to settle | 2%, and 6% with shared pulls | It skips that until the result matters. |
| Seeded keys were derived again for each lookup | 2% | A cache |
| Prefaulting zeroed whole buffers | 2% | One byte for each page |
| A poll of events with no timeout slept in the kernel | 1.4%, and wall time | No wait |

glibc's tunables for the thread cache, `rep movsb` and huge pages gained nothing. mimalloc gained 4%, which is not worth a dependency. What remains is the product's own work,
and the audits' recovery of each signalling node (11% before these changes). A seed now takes 0.21 s, 0.29 s with checkpoints, 0.36 s with crosslinks and 0.64 s with shared pulls.

## Groups and prefetch limits

The generator labels existing pushes as ranks, and gives existing pulls a limit, after all its other draws. So the other seeds kept their histories. Neither feature had a failure of its own
in about 20,000 seeds each. With three deliberate bugs, 600 seeds reported a doubled limit 23 times, a prune behind an incomplete step 12 times, and a skipped step in `latest` 16 times.
The group has one run and one attempt, so conflicts, lineages and pulls by a group's path are not generated.

## Seven days with a five-day archive outage

`benchmarks/outage_benchmark.cpp`: 48 x 12, 2,612 checkpoints of 1 MB, 50 MB of storage in orbit.

| Option | Result |
|---|---|
| Seven days of virtual time | Less than half a day in 3 minutes. Search beacons of idle nodes dominate. |
| The same, suspending each process between its passes | 4.5 days in 25 minutes, and slowing: every resumption reopens the ground contacts, which costs time for each pending transfer. |
| Orbital motion and traffic 200 times faster (3,024 virtual seconds) | 10 to 13 minutes. Chosen, although timers then see 50 minutes and not a week. |

No checkpoint was refused, all became visible, and nothing was repaired. Means for one node, in KiB:

| Day | Orbital heap | Orbital disk | Station heap | Station disk | Archive heap | Archive disk |
|---|---|---|---|---|---|---|
| 1, before the outage | 355 | 753 | 908 | 1,335 | 8,482 | 6,776 |
| 6, at its end | 707 | 34,210 | 4,465 | 319,191 | | 6,772 |
| 7 | 390 | 776 | 779 | 848 | 12,678 | 2,808 |

The archive node's heap did not return to its earlier level. It keeps a bounded history of final transfers, which grew by
about 2,200; how much of the 4 MiB that explains was not measured.

## The last failures of large sweeps

| Commit | Fresh seeds | Failures |
|---|---|---|
| fd54e06 | 800,000 | 7 |
| Near 15b74ec | 400,000 | 3 |
| 84afca5 | 400,000 | 4 |
| 331ae35 | 403,200 | 2 |
| b7e73e1 | 400,000 | 1 |

[stream-forks.md](stream-forks.md) has most of the first ten. Each of these was reduced to a test that fails without its fix:

| Seed | Cause |
|---|---|
| 4047597 | A station posted a signal while its gateway was down. It was delivered 17 s later, and withdrew ranges that the gateway had again. |
| 4334398 | A node resumed from a pause, read a gateway's old report of a silent station, and revoked that station's claims. |
| 4029316 | A hidden pull was compared with the highest visible id, which after a clock step was not the last visible pull. |
| 4210985 | After a wipe and a rollback, a lost root waited for a lost push, whose known predecessor waited for that root. |
| 6098960 | A push was abandoned without its manifest, so not in the log. A gateway that returned with the manifest ignored the notice. |

No sweep had shown the first two before [audits backed off](long-outage.md#audits-of-a-backlog). The frequent audits probably
corrected a stale message before it had an effect.

Seed 6120684 still fails. A node refused a ground order and was wiped, and a partitioned station gave it the order again. Each inbox
was in order, and the node had no way to know. Preventing it would forbid every prefetched order during an archive outage. It is
now a documented limit, but the checker was not relaxed for it.

Seed 9046032 fails at b7e73e1. A pull was lost with the disks of both its node and its gateway, and another gateway kept its mirrored
status as `active`. Why that gateway's query did not erase it was not diagnosed.
