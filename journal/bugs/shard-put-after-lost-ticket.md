# A pull stayed `failed` although its shard had been put

Found by seed 5520012 with `--faults store_restore,rm,gateway_disk_loss`.

**How it showed.** A pull failed because its shard did not exist. A restore then lost its ticket, and the shard was put. The pull stayed `object_missing` for good.

**Cause.** The gateway found the shard and logged its content. But it replied without a ticket, because the log had none, and such a reply does not replace one with a ticket number.

**Fix.** The reply for a lost ticket keeps the ticket of the pull's last reply. Its node has already signed that number, so no order changes.

**Test.** `histories/shard_put_after_lost_ticket.history`.
