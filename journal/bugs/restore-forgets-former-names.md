# After a restore, a former name reused sequence numbers or lost a file's record

Found by the `operator` tester, a model (`restore_reuses_numbers_of_former_name`, `restore_across_rename`). 0.3.0 has it too.

**How it showed.** sat-01 published files after a backup, was renamed or removed, and the backup was restored. A later replacement named sat-01 got those
numbers again. Once a lost file was copied back it was `latest`, and `prune --keep 1` deleted the replacement's push. A gateway with a new disk listed the lost
file under the new name, and `get sat-01/STREAM/latest` returned an older one.

**Cause.** Lost outcomes were restated only in the logs of configured names. Those of a former name stayed in one gateway's catalog, and those that the node
restated were given its current name.

**Fix.** The gateway appends them to the former name's log. It accepts a former name from a node if that log has had the node's id, no node has the name now, and the
file is not stored under the current one.

**Limit.** If every gateway has lost its disk too, and another node has taken the name or the backup has no record of it, the file is `failed` under its node's
current name.

**Cost.** One more batch for each former name in a restore.

**Tests.** In `test_renames.py`: `test_replacement_reuses_no_number_that_a_restore_has_lost` and `test_file_that_a_restore_has_lost_keeps_its_former_name`.
