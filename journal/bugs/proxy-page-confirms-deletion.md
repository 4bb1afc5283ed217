# A proxy's 200 confirmed a deletion

Found by the `connectors` tester, a model (`proxy_page_confirms_deletion`). `rm` exited with 0, and the file or shard stayed.

**Cause.** Any empty success counted as S3's answer to a DELETE, and any body as the record of a finished shard deletion.

**Fix.** A DELETE needs the 204 that S3 documents, and the record must decode.

**Test.** `test_empty_page_does_not_confirm_a_removal` and `test_page_does_not_confirm_the_deletion_of_a_shard`.
