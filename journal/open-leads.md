# Leads without a reproduction

Models reported these while they tested 0.5.0 and its fixes, or while they wrote those fixes. Each was seen once or comes from reading, and none has a test.

| Area | Lead |
|---|---|
| Reads | `get shards/PREFIX/ --force` keeps a deleted shard at the destination. A file checkpoint mixes with an earlier directory there. `obt://` ignores a listing's `warning`, and mishandles a reversed range. Member listings and raw HTTP ranges have no checksum. |
| Jobs | Model and optimizer in two `obt.checkpoint()` blocks may leave only the model as the step. Trainer's `save_only_model` counts as resumable. After a move, a killed rank's part can lack its late file. `restore()` releases a live job's pulled files, and its exchange drops executable bits. With diverged runs, `--restore-from` asks for `latest` first. An unreadable outbox entry blocks the queue. |
| Deletion | `rm groups/G/STEP` takes the higher run id of diverged runs, which can be the live one. A gateway that never lives for 5 s never applies retention. `prune --older-than` in an inbox trusts one clock. A fresh symbolic link from another stream is missed while the scan is cached. A rule of 0.5.0 for a node without pushes ignores a rename. A late file of a decommissioned node's newest chain is not marked unproven. |
| Mirror | `has_whole_file()` takes a missing bucket for an absent file. After an upgrade, the first directory to poll is recorded as the primary, although it may be a copy. A deleted `recovered/` file returns in a promotion. `fleet/` is neither mirrored nor backed up. |
| Stores | An upload that could not be aborted may complete late, under a reused sequence number. An inbox intent with two damaged copies has no remedy. A brief `EIO` can cost a delta. |
| Renames | An unmirrored push is published again under the new name after a promotion. The bases of both names may stay forever. `message_rejected` appeared three times, untraced. |
| Fleet | A modified station could omit a satellite's own member from a partial document. The link guard ignores plans and crosslinks. A planned satellite of 0.5.0 with only a crosslink stays silent after its plan's end. A gateway key that is replaced before the first apply leaves no valid endorsement. A removed gateway that keeps running lists no problem. |
| Tokens | `abandon --predecessors` and `push --keep-latest` may reach the members of an uncovered group. |
| Pulls | A delivered but unreported pull is `abandoned` after a decommission, and `visible` when its satellite returns. One ground key for `a/` and `a/b/` gives no conflict. Two listings of a growing prefix restart each other. A restore of a pending push says that it does not exist. |
| Standbys | They ignore `order_proven`. |

The simulator draws no standby, no prefix that is pulled in orbit, and no job that moves. With a mirror, it always forces a detachment, and any lost disk,
record or file excuses `mirror_unavailable`. Its disk reports bad sectors itself, so it never runs the classification of read errors.

Not tried: files above 8 GiB, network file systems, power loss, jobs without root, a real NAT, bucket quotas, and real frameworks on S3.
