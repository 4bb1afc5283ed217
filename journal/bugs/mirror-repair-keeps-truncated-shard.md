# The repair of a mirror kept a truncated shard

Found by a model that tested the stores.

**How it showed.** The mirror returned from an outage with a short payload. No problem remained, and the shard was unreadable after a promotion.

**Cause.** The repair checked only that the keys of the payload and its hash chain were listed. The earlier test only removed payloads.

**Fix.** It reads the last byte of both, and takes the sizes from the records of puts and recompressions. A payload that neither names, such as a delta, is still checked only by
its keys.

**Cost.** Three more small reads of the mirror for each shard, after each start or outage.

**Test.** `test_mirror_copies.py`: `test_truncated_object_of_a_shard_is_mirrored_again`.
