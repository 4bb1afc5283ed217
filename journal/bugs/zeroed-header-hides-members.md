# A zeroed tar header hid members of a directory

Found by a model that tested the clients.

**How it showed.** With one block of an S3 object zeroed, `ls --members` and a recursive `get()` succeeded without `optimizer.pt`.

**Cause.** libarchive takes a block of zeros for the trailer, and nothing checked that the entries fill their span.

**Fix.** They must fill it. Without spans, only zeros may follow the supposed trailer, or else the SHA-256 must match. A listing is still no checksum:
it shows a file that was renamed in a directory store, and misses the zeroed last entries of an archive without spans. Reading a member of that span
or archive fails in both cases.

**Cost.** One more read of 512 bytes for each directory entry at the end of a span.

**Test.** `test_listing_fails_if_any_header_is_zeroed` in `tests/system/test_members.py`.
