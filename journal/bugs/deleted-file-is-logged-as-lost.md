# A gateway with a new disk logged a deleted file as lost

Found by a developer, a model: `test_restored_store_reports_the_missing_file_and_reuses_no_sequence_number` failed in 2 of about 150 runs.

**Symptom.** In a store that had been restored, `verify` briefly reported a file as lost that `rm` had deleted.

**Cause.** A listing added the statuses that the database had yet to write, which lack `is_deleted`. By reading, the recovery of the logs thus took
the file for vanished, and logged its loss.

**Fix.** A stored deletion overrides an unwritten status in listings, as it did in the lookup of one id.

**Cost.** One lookup for each unwritten match.

**Tests.** `UnwrittenStatusDoesNotHideAStoredDeletion` in `tests/archive/status/catalog_test.cpp`.
