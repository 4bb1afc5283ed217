# A denied completion on S3 stopped all streams of a node

Found by the `connectors` tester, a model.

**How it showed.** A bucket policy for one prefix blocked the other streams too.

**Cause.** The error left the batch open.

**Fix.** The upload is aborted, and the commit omits that stream. Until the same request is no longer denied, staging fails at once with that cause.
If the abort is denied too, the batch stays open, because the file could still appear.

**Cost.** The file is uploaded again.

**Test.** `test_denied_completion_blocks_only_its_stream`.
