# A missing file returns from its satellite after `rm`

Found by the `starts` tester, a model. Release 0.3.0 has it too.

**How it shows.** A restore loses a file whose satellite has not heard of its publication. After `obt archive accept`, `obt rm ID` succeeds. In the next contact the file
reappears below `objects/`. It has `is_deleted`, and is not listed.

**Cause.** The gateway released the copies only of a deleted file that was no longer missing, and published any copy of a missing one.

**Fix.** A copy is published again only after [a read of the file's state](../file-state.md), and a recorded deletion releases it.

**Test.** `test_missing_file_that_is_deleted_does_not_return_from_its_node`.
