# After a restore of the archive, a standby deleted the only copy of a checkpoint

**Found by** a model that tested the operator's tools.

**How it showed.** The backup ended with a checkpoint that the standby had skipped. The gateway restored it, and with `--keep 1` the standby deleted a newer one.

**Cause.** The keeper trusted a log that awaited its satellite, and the standby ranked files by arrival.

**Fix.** The keeper waits for the report. That was my whole first plan, but it fails when the source is dead, which is what a standby is for. Such an order now also tells the standby to keep later checkpoints. See [the design](../standby-orders.md).

**Cost.** Until the source publishes again, a standby of 0.5.0 deletes nothing, and may wait for storage.

**Test.** `test_standby_keeps_a_checkpoint_that_a_restored_archive_has_lost`.
