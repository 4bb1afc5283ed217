# A restored store applied a rule that had been removed

Found by a model that tested the mirror and backups. A gateway with a new disk deleted files before any station could show the rollback.

**Cause.** Retention waited for no receipt.

**Fix.** See [current-view-for-deletions.md](../current-view-for-deletions.md).

**Cost.** Rules wait for the stations after a start.

**Tests.** `test_restored_store_applies_no_rule_before_a_station_has_confirmed_it`.
