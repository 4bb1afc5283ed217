# A gateway that had just started released the last copy of a lost file

Found twice by the `recoveries` tester, a model. Release 0.3.0 has it too, and [an earlier fix](restart-without-store-releases-lost-file.md) covered only a part.

**How it showed.** A restore lacked a file whose satellite had not heard of its publication. A gateway called that push `visible`, so the satellite deleted its copy:

- The gateway started during the satellite's contact, and listed `store_rolled_back` a second later.
- A standby gateway, which was down during `obt archive accept`, started while its store was unmounted.

**Cause.** Only a receipt that had failed stopped releases. A gateway that had not compared its disk with the store yet had none, and answered from its catalog.

**Fix.** A gateway releases a push only while it has identified its store, and only after this process has read that node's log. That read fails if the log ends before the position on the gateway's disk.
The `releases` tester, a model, showed the same loss with a store that became unreachable later, so the last probe must have read the store too.

**Cost.** A gateway confirms no push while its store is unmounted, or unreachable. It takes custody of such pushes again.

**Open.** If only the file is lost, as after a restore of `objects/` alone, the log matches, and the gateway releases the copy until `accept` finds that loss. No fix was tried: each confirmation
would need a request to the store. `test_gateway_releases_no_copy_of_a_file_that_only_objects_has_lost` is expected to fail.

**Tests.** `test_gateway_that_starts_in_a_contact_releases_no_copy_of_a_lost_file` and `test_gateway_releases_no_copy_while_its_store_is_unreachable`.
