# A missing file returns from its satellite after `rm` (open)

Found by the `starts` tester, a model. Release 0.3.0 has it too.

**How it shows.** A restore loses a file whose satellite has not heard of its publication. After `obt archive accept`, `obt rm ID` succeeds. In the next contact the file
reappears below `objects/`. It has `is_deleted`, and is not listed.

**Cause.** Not traced. `PublicationDriver::release_if_deleted()` releases the copies only of a file that is no longer missing, which may be it.

**Not fixed.** No fix was tried. No data is lost.

**Test.** `test_missing_file_that_is_deleted_does_not_return_from_its_node` is expected to fail.
