# Why `archive accept` is not one job

The plan was one fenced job that writes a snapshot of each log, and about 1,000 lines less. That was not built, and `archive/recovery/` has about as many lines as before. The fence exists: the epoch record is write-once,
and a gateway verifies it before each append. What cannot be one job is the rest, because the facts that the store has lost are elsewhere.

| Deletion that was weighed | What it would cost |
|---|---|
| The satellites' reports | They are out of contact when the command runs. Without them a sequence number is used again, and a lost file is not listed. |
| Each gateway's comparison of its catalog | It is the only source after a satellite's disk is lost too. Without the chains from it, 8 of 300 such histories [let a file overtake](archive-epochs.md#wrong-guesses). |
| The return of a file that is copied back | One more command in the manual's restore, for about 60 lines outside this directory. |
| The republication from a remaining copy | `archive promote` rests on it. |

## What did change

| Before | Now |
|---|---|
| Six observer lists and four registrations elsewhere, whose order mattered | `NodeEngine` has a handler for each event, and calls the role's. |
| After one `accept`, every gateway loaded every log at each start, for ever. | A gateway loads the logs that it owns, and in a recovery those for which it has outcomes or state. It still reads all of them once, for its catalog. The gateway that leaves `store_rolled_back` first owns every node until the others follow, and so loads them too, until its restart. |
| Each gateway sent every new receipt to every ground node, and dropped all beyond 64 a second. | Four stations and four gateways for each log, by rendezvous hashing among those in contact. With 256 stations and 32 gateways that is 8 copies instead of 287, by count; it was not timed. |
| One `obt abandon` for each lost file | `obt abandon --lost`. It is no part of `prune --vanished`, which consumers run on a schedule, and which would then discard files that a satellite can still supply. |

The witnesses weaken one thing: in a fleet with more than four stations, a restore is unnoticed while all witnesses of the affected logs, and their satellites, are silent or wiped.

701 seeds with restores, damaged records, deletions and lost disks passed after the change.

## A full store without a reserve

`ls` and `get` waited for the publisher, which could not commit its open batch. That batch has no outcomes yet, so the readers now continue, as they do beside another gateway's batch. The staging cleaner may then discard
the batch's objects, which are staged again from their payloads. After `accept`, `prune` waited for the restatements. It needs only the comparison with the logs, because retention now inspects each file that it keeps.

## A bucket with a quota is still open

| Option, on paper | Verdict |
|---|---|
| Remove the base of an unpublished file | A paused gateway's removal can follow another's publication. That trades a stall for a loss. |
| One server-side copy at a time in each gateway | Two gateways still deadlock. |
| A write-once record that declares a base retained or void, and a second key for its next attempt | Correct, but it changes the layout for the collector, the backup and the mirror, and adds a write to each checkpoint. |
| Always upload base and file, and never copy | It removes the stall of bases, and doubles the upload of every gateway that is behind, with or without a quota. |
| Stop copying after the first quota error | The bases that filled the bucket are already exposed. |
| Copy only for the first file of each stream | Two streams still deadlock with 2.5 checkpoints of free space. |

None of them covers spilled ranges. Their reservation needs the free space, which S3 does not report.
