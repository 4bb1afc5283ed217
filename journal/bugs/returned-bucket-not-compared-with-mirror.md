# A bucket that returned without its last puts was not compared with the mirror

Found by a model that tested the stores.

**How it showed.** The server returned from a snapshot under a running gateway. No problem was listed, and the next put hid the loss.

**Cause.** Only an error in reading the mirror's role caused a comparison, and with a bucket that reads nothing of the primary. Puts have no receipts.

**Fix.** An outage of the primary expires the last comparison and makes a poll due, so the gateway lists `mirror_unavailable` with the remedy `promote`. Still open: the comparison
uses only the last key of `shards/sequence`, which is a time, so any later put hides the loss, even one that fails. Comparing the versions of each name would need to tell a lost
put from a collected deletion that the mirror has yet to get.

**Cost.** A listing of each log after each outage of the primary.

**Test.** `test_mirror_copies.py`: `test_bucket_that_returns_without_a_put_is_compared_with_the_mirror`.
