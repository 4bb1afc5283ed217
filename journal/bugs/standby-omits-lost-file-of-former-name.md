# After a restore, the standby gateway did not know a former name's lost files

Found by the `fleet` tester, a model. A regression of 7a642bf.

**How it showed.** Both gateways had new disks, and the backup was older than a rename. After `archive accept`, the owner listed the lost file as `failed`. The standby found no such transfer until `verify` or its hourly indexing.

**Cause.** The owner restates the file in the log of the former name. The standby follows only the logs of configured names.

**Fix.** A gateway indexes all logs when it reads the batch that reopens a renamed node's log. That batch follows every restatement.

**Cost.** One more indexing for each renamed node and restore.

**Test.** `test_both_gateways_list_a_lost_file_of_a_former_name`.
