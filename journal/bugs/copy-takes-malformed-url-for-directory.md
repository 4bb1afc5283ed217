# `archive copy` took a malformed S3 URL for a directory

Found by the `operator` tester, a model.

**How it showed.** `archive copy s3:/x` and `S3://x/y` wrote a local directory and exited with 0, so the operator believed in a backup on S3.

**Cause.** Every argument that did not begin with `s3://` was a path.

**Fix.** Any other source or destination that begins with `s3:`, `S3:` or `SCHEME:/` is a usage error. A directory of such a name needs `./`.

**Test.** `test_malformed_s3_url_is_not_taken_for_a_directory`.
