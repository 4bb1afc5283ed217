# After a rolling rename, one of two gateways omitted published files

Found by the `disks` tester, a model (`rolling_rename`). 0.3.0 has it too.

**How it showed.** After every node had restarted with the new name, `ls` on the gateway that had restarted first listed 20 of 24 files, and `status ID`
had no record of the others. A restart repaired it.

**Cause.** A gateway follows only the logs of the names in its cluster file, and indexes the others at its start and hourly. The other gateway went on
publishing in the former name's log.

**Fix.** A gateway indexes such a log when another gateway's notice of an outcome names it, and when it reads that the node's log has moved. A notice can be
lost, so a listing also looks for new records in every log of the store.

**Cost.** With several gateways, a listing that names no configured node takes one more store request, and one for each former name.

**Test.** `test_gateway_that_restarts_first_lists_later_files_of_the_former_name` in `tests/system/test_renames.py`.
