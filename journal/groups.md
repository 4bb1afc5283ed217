# Groups are derived from the logs

## Problem

With four satellites and one out of contact, the four `latest` files loaded as a mixture of two steps, and `prune --keep 1` then left no complete step.

## Where the label is

| Option | Verdict |
|---|---|
| A field of `Manifest` | It needs a second field in `TransferStatus`, and a third in a restore's ticket, because a job must learn which step `latest` was. |
| A field of `Content` | Chosen. Statuses, tickets and replies already carry the content. Equal files of two steps share an encoded payload, so the planner sets the label again. |
| A record for each step, written by the gateway that completes it | Two owners can each publish one of the last two ranks, so it needs an agreement, and backups and the mirror need to order it. |

So completeness is a query of the catalog, which has a table of the undeleted members. The event of a completion is a flag on the event of the member that
causes it. It has that member's cursor, so it is reported exactly once without a second kind of row.

The cost is that nothing says which logs have a group's members, so a selection reads the end of every log. That is what `ls` without a node already does. It
is 48 parallel requests in the brief's fleet, and 4,096 at the design's limit, which was not measured. A marker for each group and node would remove it, but must be
durable before each first publication. A deletion reads only the logs of the kept steps: an unknown member can only be a conflict, which could as well arrive just afterwards.

## `latest` during a prune

My first version read the publications and then the deletions. Another gateway can complete step 2 and delete step 1 between the two, and the answer was then "no
complete step", from which a job starts again at step 0. A system test with two pruning gateways and 20 steps passed. A unit test that puts the other gateway's
work before each read in turn failed at the fourth read.

Reading the deletions first is not enough, because another thread applies deletions to the same catalog. Repeating the round until the deletion log is unchanged could
starve in a large fleet. The catalog now counts each group's deletions, and a round is repeated if that count has changed.

## What expires

| Question | Chosen | Why |
|---|---|---|
| `prune NODE/STREAM` | It counts the group's steps, and deletes only that path's members | A command must not delete outside its path. |
| Rules differ between a group's satellites | An unusable step also expires behind N steps of any kind | After `--keep 1` on one satellite, `--keep 5` on another never sees five complete steps again. |
| A stream has members and other files | The others count only among themselves | A rank of an incomplete step must not displace the last whole file. |
| Two runs have the same attempt and number | Both stay, and count once | Neither is newer. |
| One file of a conflict is old enough | None expires | The step would look complete with the other. |
| Which gateway applies the rules | The owner of the newest step's lowest rank | Ownership only divides the work. Each deletion confirms its kept steps after the end of the deletion log. |

## Histories

The attempt is one more than that of the restored step. But a job need not call `obt.restore()`. On a new outbox it would then use attempt 0 while the archive has attempt 3, and
retention would delete each new checkpoint as an old one.

| Option | Verdict |
|---|---|
| Ask the archive at each launch | An unchanged job would wait for a contact. |
| The time as the attempt | A clock would decide a deletion. |
| Order by the stream's sequence numbers | It covers only one satellite. |
| Such a launch draws a history id, which restores inherit | Chosen. Retention keeps N steps of each history, and `latest` refuses to choose between two. |

## Lineage

A satellite can run several attempts without a contact, and deliver them after the job has moved. They are then `latest`, and retention deleted every checkpoint of the
moved job, including each new one.

| Option | Verdict |
|---|---|
| Keep a step whose number exceeds that of `latest` | A job that rolls back would keep the abandoned steps, and a moved job that is behind would still lose its own. |
| Keep what is published after `latest` | The moved job's newest step is deleted when the late attempt arrives. |
| Raise the attempt only from a step that the archive has confirmed | Two runs then share an attempt, and the one with the lower number still loses its steps. |
| The label names the parent run | A launch without a surviving step breaks the chain, and its ancestors stay forever. |
| The label names the last nine runs, and retention follows those lists | Chosen. Each branch keeps N steps. A push without a list displaces every older run, as before. |

`latest` is still the late attempt, so the moved job's next restart returns to it. Its own steps stay until the user deletes one of the two runs.

## Restoring on separate disks

DCP saves a replicated value on one rank only, and Trainer saves the model on rank 0, so a disk's own files are not enough. The first version pulled every rank that a
satellite lacked. In the test with four satellites the survivors' newest files were of the incomplete step, so that made 16 pulls of a rank. Now each disk remembers its last 16 checkpoints,
each missing rank is pulled by one disk, and the process group copies the ranks: 1 pull. A planner without deduplication would avoid the copy, but only for DCP, and makes a DDP
checkpoint four times as large on the downlink.

A wait for a contact exceeds any collective's timeout. The ranks first agreed through the key-value store of `torch.distributed`, which shows no rank's death. Now the wait
runs in a thread, and the ranks repeat a collective until it ends.

A disk can have another rank's files from an earlier launch, under a path that the job saves to again. The first version omitted them only among the checkpoint's children. After two
satellites swapped their ranks, each committed its old `model/__R_0.distcp` too, and a restore preferred the disk's own file: old weights, without an error. The rule now applies at any depth.
It cannot cover a file that the job writes just before the save: to the hook, a disk's old copy looks like that rank's own file of the same name. A record of the
versions that earlier launches saw would tell most cases apart, but a disk that misses a launch could then make both disks omit the file. It was not built.
