# A gateway aborted when it could not start a thread

Found by a model that tested limits.

**How it showed.** Idle API connections used up a limit of 2,048 threads, and the next encoding ended the process with SIGABRT.

**Cause.** Asio's pools and `std::async` throw `std::system_error`, and the loop's workers caught only `Error`. By reading: an Asio pool that gets only some of
its threads blocks in its destructor, and an API server without any thread served the connection on the loop, which deadlocks.

**Fix.** The encoder and the chunk pipeline use `WorkerPool`, which runs a job on the caller's thread if it has none, and the other uses of `std::async` may
defer. A recompression is retried. The API closes a connection for which it has no thread at all. Any other `std::system_error` of a worker is an error of that
job. The standalone Asio library is no longer needed.

**Cost.** Work is slower while threads are refused. Otherwise a push of 400 MiB, on four shared cores, took 0.58, 0.55 and 0.47 s, against 0.73, 0.51 and
0.48 s with 0.5.0 in alternating runs, and the same CPU time. That includes the [record of file operations](command-waits-for-stalled-disk.md).

**Test.** `ThreadLimitRefusalTest`, `WorkerPoolRefusalTest` and `SystemEventLoopTest.DeliversASystemErrorOfAWorkerAsUnavailability`.
