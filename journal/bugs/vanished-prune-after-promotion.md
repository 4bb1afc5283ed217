# `prune --vanished` gave up pushes that awaited their republication

Found by a model that tested the mirror and backups. Right after a promotion or an `accept`, it recorded lost files as deleted, and the satellite dropped its copies.

**Cause.** Their loss was only in the catalog's memory, and the command selected from the database.

**Fix.** It consults the memory, and confirms the store's epoch before each record.

**Cost.** One request for each batch.

**Tests.** `test_unmirrored_pushes_are_not_recorded_as_deleted` and `test_files_that_a_restore_has_lost_are_not_recorded_as_deleted`, which meet the race only often.
