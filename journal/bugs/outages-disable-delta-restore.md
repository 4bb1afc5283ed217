# Two short outages of the store made a restore cross the uplink uncompressed

Found by a model that ran long and large tests.

**How it showed.** The store restarted twice during an encoding. The restore then had 48 MB instead of a delta of 0.3 MB.

**Cause.** After three failed tasks a file is sent as it is stored, and each outage failed both of a pull's tasks.

**Fix.** The first 32 failures with `kUnavailable` do not count. No task starts while the store is unreadable, so an outage of any length uses at most two. Not
counting them at all would keep a restore waiting for a store that only refuses writes.

**Cost.** Such a store delays the fallback by 32 failed attempts.

**Test.** `test_restore_is_compressed_after_several_failed_encodings`.
