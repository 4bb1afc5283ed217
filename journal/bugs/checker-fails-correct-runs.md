# The simulator failed runs that are within the limits

Found by sweeps of abb133d and later builds, and traced by a model. Each paragraph names its seeds, and the history that is its test.

**Order.** 62045025 and 62061569, `chain_returns_with_wrong_clock`. While no gateway listens, a node pushes from disk A, then from an empty disk B,
and returns to a snapshot of A with its clock behind. The gateway gets the same manifests and reports as if B had come first, so it adopts A's chain
and marks the file with `order_proven: false`. That is the documented limit, but the checker required the snapshot to contain the push. Gateways order
chains, so it now suffices that the snapshot has the push's chain. The wrong clock and the mark are still required. In these seeds one station heard
both disks, and could have proved their order; stations keep no such record, and two different stations could not.

**Refused restore.** 62071776, `refused_restore_before_wipe`. The checker looked for the refusal only on the node, which had been wiped since. After a
disk loss it now asks the gateways too.

**Lost request.** 62072112 and 62097814, `restore_request_lost_with_store_and_gateway`. A ground request was lost with both its record and its
gateway's disk. That is `forgotten_fact`, which the checker knew for shards but not for restores.

**Full inbox.** 62082757, `restore_pins_push_base`. The simulated user frees the inbox when pulls need over half of the storage. It did not count a
delta's base that was a link to a pushed checkpoint.

**Leak audit.** A tester (a model) found it too lenient. The loss of any gateway excused a chunk, and now only that of its writer does. The restart
that stands for the hourly cleanup could also remove a leak without an excuse, or finish a deletion. It now happens only if nothing else remains.

**Order of pulls.** 1063004367, `lost_pull_follows_returned_disk`. A lost disk's request goes before one that the node knows, which is wrong if an old
disk has returned. The checker excused that, but not that the returned pull's successor, which must follow it, is then overtaken too.
A reviewer (a model) found that no limit covers this, so it is [an open bug](pull-of-returned-disk-is-overtaken.md). The exemption now needs the later
submission to precede the disk's return.

**Returned bases.** 62142299, `restore_returns_collected_bases`. A restore that loses no record brings collected bases back, without a sign. The
hourly listing removes them, so the restart now stands for it here too, but only for the bases that the restore has returned.

**Early end.** 1063000211, `abandonment_of_missing_file_reaches_node`. The run ended one second after a gateway had abandoned a missing file, before
its node could know. The drain now continues until it does, and fails if that stalls.

**Replaced shard.** 64001689, `retry_after_replacement_of_delivered_shard`. A file appeared before its shard was replaced. The checker compared it
with the reply to a later retry, which had pulled the new version.

**Repeated submission.** 71012406 and 1071003366, `both_attempts_of_push_abandoned`. A push is lost with its disk before the reply, and its retry is a second
transfer (`forgotten_fact`). Both are abandoned, and each consumes a sequence number. The checker allowed one number for each row. After such a loss, it now
allows one for each of the row's transfers that a node lists as abandoned.

**Base of a replaced shard.** 1071010284, `lost_base_of_replaced_shard`. Faults destroyed the base in the store and in orbit (`destroyed_copies`). The checker
looked that base up only among the shards' first versions, and so found neither fault.

**Shard check.** `shard_replaced_after_retried_pull`. A pull is retried with its key, and its shard is replaced before the node's deferred check. The new version
then arrives as a second transfer, as docs/commands.md says. The checker now permits one such file, with the new content, if the reply had `awaits_shard_check`.

**Reused path.** `other_shard_version_at_same_path`. After a wipe, another version of a shard got the path of the first. The simulated user deleted it in the
name of the first, and the checker found it missing. The first is now verified and dropped when the second appears.
