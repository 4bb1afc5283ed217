# Nested batches and stalled uploads exhausted a node's memory

Found by the `guards` tester, a model, at the start of the round (`nested_batch_exhausts_memory`, `stalled_uploads_exhaust_memory`).

## How it showed

Three batches of 8 MiB of `[` took 1.8 GB, and 60 stalled uploads 1.6 GB.

## Cause

The whole document was built before it was checked. Upload permits ignore slow clients, so that those block nobody, and nothing else counted them.

## Fix

A batch is converted item by item, with limits on depth, keys and items. Every put, and every push, batch or plan above 256 KiB, reserves part of one memory budget. A limit
alone would let stalled clients exclude all others, so an upload that waits for memory cancels one that has stalled for 30 s.

## Cost

A batch has at most 20,000 items. A 25th large upload waits. An upload may stall for 24 hours at most. Smaller requests, and
downloads, are bounded only by the number of connections. A plan counts as 24 MiB although it may have 256.

A related lead is unchanged: links that multiply a directory's entries take memory in `obt push` itself. Links are documented to arrive as copies, and no node is affected.

## Test

`test_invalid_batch_takes_little_memory_and_time` and `tests/api/upload_memory_test.cpp`.
