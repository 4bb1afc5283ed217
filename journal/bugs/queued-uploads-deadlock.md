# Concurrent uploads deadlocked, or timed out in the queue

Found by the `connectors` tester, a model. All were caused by the [memory limit for uploads](requests-exhaust-memory.md).

| How it showed | Cause | Fix |
|---|---|---|
| 40 uploads never ended, and no other was accepted (`parallel_uploads_deadlock`, `uploads_deadlock`). | Uploads held their permits while they waited for memory. Slow ones that had the memory needed a permit to end. | A wait for memory does not count as active. |
| 21 of 32 slow pipes failed (`slow_pipes_block_each_other`). | The client gave up after 90 s without progress, and a pipe cannot be repeated. | `/health` reports a queue, and the client waits while there is one. |
| A pipe at 10 kB/s was cancelled as stalled (`active_pipe_is_cancelled`). | The timeout covered a read of several MiB. | It covers 128 KiB. |

**Cost.** An upload to a node whose disk hangs does not time out while others are queued.

**Tests.** `UploadPermitTest.SlowUploadEndsWhileOthersWaitForItsMemory`, `UploadMemoryTest.LongReadWithProgressIsNoStall` and `HttpClientTest.UploadOutlastsItsTimeoutOnlyInAQueue`.
