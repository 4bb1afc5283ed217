# Root's restore left a store that the gateway could not use

Found by the `operator` tester, a model.

**Symptom.** If the data directory was lost with the store, the restore exited with 0, and the gateway with "Permission denied".

**Cause.** The command took the gateway's user only from the owner of its journal.

**Fix.** Without a journal or a data directory of root, it takes the owners of the nearest existing ancestors of the store and the data directories.
If they all belong to root, nothing shows that another user will run the gateway, so the restore proceeds.

**Cost.** To restore a fleet that runs as root below another user's directory, create its data directory first, as the error says.

**Tests.** `test_root_does_not_restore_below_another_user_after_the_loss_of_the_data_directory` in `tests/system/test_backup_rules.py`.
