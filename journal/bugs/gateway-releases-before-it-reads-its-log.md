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

**Cost.** A gateway confirms no push while its store is unmounted, or unreachable. It takes custody of such pushes again, which can
[cost downlink time](published-push-is-sent-again-during-a-store-outage.md). A start reads one record for each former name.

**Open.** If only the file is lost, as after a restore of `objects/` alone, the log matches, and the gateway releases the copy until `accept` finds that loss. No fix was tried: each confirmation
would need a request to the store. `test_gateway_releases_no_copy_of_a_file_that_only_objects_has_lost` is expected to fail.
By reading, a gateway that learned the outcome only after the rename, as on a new disk, has no position for the former name, and still depends on another node's receipt.

**Tests.** `test_gateway_that_starts_in_a_contact_releases_no_copy_of_a_lost_file`, `test_gateway_releases_no_copy_while_its_store_is_unreachable`, with the test that follows it and
`test_gateway_verifies_the_log_of_a_former_name_before_it_releases_a_copy`.
