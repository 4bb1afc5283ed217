# A gateway that had just started released the last copy of a lost file

Found twice by the `recoveries` tester, a model. Release 0.3.0 has it too, and [an earlier fix](restart-without-store-releases-lost-file.md) covered only a part.

**How it showed.** A restore lacked a file whose satellite had not heard of its publication. A gateway called that push `visible`, so the satellite deleted its copy:

- The gateway started during the satellite's contact, and listed `store_rolled_back` a second later.
- A standby gateway, which was down during `obt archive accept`, started while its store was unmounted.

**Cause.** Only a receipt that had failed stopped releases. A gateway that had not compared its disk with the store yet had none, and answered from its catalog.

**Fix.** A gateway releases a push only while it has identified its store, and only after this process has read that node's log. That read fails if the log ends before the position on the gateway's disk.
The `releases` tester, a model, showed the same loss with a store that became unreachable later, so the last probe must have read the store too.
The `outages` tester, a model, showed two gaps in that: a probe that failed on a receipt's own record, and a full store that then hung. Neither counts as a read now.
Only its script, not the test's case `hang_of_full_store`, fails without the second correction.

It also showed the loss after a rename, because the outcome was in the log of the former name, which no publisher reads. A gateway's first probe now verifies
the positions that its disk has for such logs. The copy then reached the gateway before `accept`, and was never published: only a publisher reported a missing
file to its entry. So the gateway offers its entries to the publisher again when its recovery ends.

**Replaced.** These conditions still missed a file that only `objects/` had lost, and a gateway that learned an outcome only after a rename. Each release now [reads the store](../file-state.md).

**Tests.** `test_gateway_that_starts_in_a_contact_releases_no_copy_of_a_lost_file`, `test_gateway_releases_no_copy_while_its_store_is_unreachable`, with the test that follows it and
`test_gateway_verifies_the_log_of_a_former_name_before_it_releases_a_copy`.
