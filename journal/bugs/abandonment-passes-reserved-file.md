# A file was published twice after a loss of records

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** The successor of an abandoned push appeared as sequence 3 and as 5 (seed 7445080).

**Cause.** The abandoned push matched no stored file, so it got a new number, which passed all reserved ones.

**Fix.** It consumes the first reserved number, unless that is the last, which always has a file.

**Cost.** One batch for each such abandonment.

**Test.** The history `abandonment_before_unrecorded_file`.
