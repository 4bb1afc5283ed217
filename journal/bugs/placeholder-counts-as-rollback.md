# An empty directory in the store stopped all publication

Found by the `outcomes` tester, a model (`empty_directory_stops_fleet`). A `.keep` below a new satellite's stream gave a false `store_rolled_back`.

**Cause.** The check for [files without records](file-without-any-record.md) counted every stream that had a child.

**Fix.** Only a stream with a numbered file counts.

**Test.** `test_placeholder_of_a_new_node_is_no_rollback`.
