# fsspec's file cache returned the previous checkpoint

Found by a model that tested reports from the field.

**How it showed.** `filecache::obt://` with `check_files=True` kept the old bytes of `latest` or of a shard, after a replacement of equal size.

**Cause.** `ukey()` hashes `info()`, which had only the name, size and type.

**Fix.** `info()` has `content_id`, from the SHA-256 and the member's offset.

**Cost.** None.

**Test.** `test_latest_never_mixes_two_checkpoints` in `tests/python/test_filesystem.py`.
