# A long listing failed a data set

**Found by** a model that tested the clients.

**How it showed.** Over a slow uplink, a listing took over 120 s. `ShardDataset` started it again, and then failed with "cannot reach node".

**Cause.** The client's socket timeout assumed that `wait` bounds the request. It counts only the time without a contact, and the node drops a listing with
its client.

**Fix.** The listing has its own connection, without a timeout. A node that exits still closes it; one that is paused now holds the job until it continues.

**Test.** `test_listing_may_exceed_the_timeout_of_other_requests`.
