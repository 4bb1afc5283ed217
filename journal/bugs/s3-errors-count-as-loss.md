# Expired credentials or one corrupt response failed a pull

Found by a model that tested reports from the field.

**How it showed.** After 5 s of `ExpiredToken` or `InvalidObjectState`, a pull was `failed` because the archive had "lost the data", and its job ended. One
flipped bit in the response for a shard's record made the shard not exist. Such responses also raised `store_rolled_back` for a while.

**Cause.** The server of pulls took any `kIo` that lasted 5 s for a bad sector. A record that failed its checksum was not read again.

**Fix.** That rule is deleted, because [the file system reports bad sectors](../read-error-classes.md). Rejected credentials are `kUnavailable`, so they no
longer remove a delta's base or skip a delta either. A record on S3 is damaged only if two responses are equal.

**Cost.** A pull of an object in an archived storage class waits, with `store_request_failed`, instead of failing. A damaged record and a probe's record take a
second request.

**Test.** `test_refused_reads_fail_no_pull` and `test_each_record_is_read_again_after_a_corrupt_response`.
