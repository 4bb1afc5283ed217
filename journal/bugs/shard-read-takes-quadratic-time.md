# `obt://` read a compressed shard in quadratic time

Found by a model that tested the clients.

**How it showed.** For a shard of 384 MiB, the gateway read 37 times that size, in 22 s.

**Cause.** The gateway decodes a shard from its start for each range, and the client asked for 4 MiB at a time.

**Fix.** A shard is fetched in one request, which its SHA-256 needs anyway. An open one stays in memory, or above 96 MiB in a temporary file. Keeping
a response open instead would still decode it again for each backward seek.

**Cost.** `open()` of a large shard needs its size in `TMPDIR`; `get()` and `cat()` do not. HTTP ranges of a compressed shard are as slow as before.

**Test.** `test_large_file_is_read_in_any_order_and_a_shard_in_one_request` in `tests/python/test_filesystem.py`.
