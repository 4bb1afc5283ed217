# After a rolling rename, one of two gateways omitted published files

Found by the `disks` tester, a model (`rolling_rename`). 0.3.0 has it too.

**How it showed.** After every node had restarted with the new name, `ls` on the gateway that had restarted first listed 20 of 24 files, and `status ID`
had no record of the others. A restart repaired it.

**Cause.** A gateway follows only the logs of the names in its cluster file, and indexes the others at its start and hourly. The other gateway went on
publishing in the former name's log.

**Fix.** A gateway indexes all logs when it reads that a node's log has moved. The departure is logged first, so the former log is complete by then.
Before that move, which takes a restart of the publishing gateway and a contact of the node, the listing can still lag by up to an hour.

**Cost.** One listing of the logs, and a read of each, whenever a renamed node's log decides a chain.

**Test.** `test_gateway_that_restarts_first_lists_later_files_of_the_former_name` in `tests/system/test_renames.py`. Its case `during_rename` shows the
remaining lag, and is expected to fail.
