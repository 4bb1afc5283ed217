# A drill on a replica of the primary bucket deleted from the mirror

Found by a model that tested the stores.

**How it showed.** The replica had the primary's name at another endpoint. Its `rm` exited with 0, and the promoted mirror lacked a released push and an acknowledged shard.

**Cause.** A bucket has no inode, and the mirror ignored the endpoint, because gateways may reach one bucket by several. The earlier test copied only directories.

**Fix.** A gateway whose endpoint is not the one that the mirror records writes a probe, and must read it through the recorded endpoint. Comparing the two URLs would have refused
ordinary use. A replica behind the same URL is still like a block-level snapshot.

**Cost.** Three requests at such a gateway's start. It confirms nothing until it has reached the recorded endpoint once, and retiring that endpoint takes `obt archive format
--force`.

**Test.** `test_mirror_copies.py`: `test_replica_of_the_primary_bucket_does_not_write_to_its_mirror` and `test_second_endpoint_of_the_primary_bucket_uses_its_mirror`.
