# Retention deleted a live run behind a late attempt

Found by a model that tested the mirror and backups. A moved job had no `--lineage`, and its old satellite delivered a higher attempt. Each step of the live run was deleted as it arrived.

**Cause.** An empty lineage named every older run.

**Fix.** It continues only the runs that it follows on a satellite: see [proven-successors.md](../proven-successors.md).

**Cost.** A job that moves without a lineage leaves `--keep` steps behind.

**Tests.** `test_primary_keeps_a_usable_checkpoint`, `RunReplacesOnlyTheRunsThatItContinues`.
