# `get` blamed the connection for an error of the store

Found by a model that tested reports from the field.

**How it showed.** For a file in an archived storage class, or a truncated one, `get` said "Transferred a partial file", and advised resuming.

**Cause.** The node sent the status 200 before its first read.

**Fix.** The header waits for the first byte, and an earlier error is the response. After a later error the client resumes at that offset, and so gets the cause
too.

**Cost.** The header of a download arrives one read later.

**Test.** `test_get_names_the_error_of_the_store`.
