# A command hung on a stopped node, or gave up on a restarting one

Found by the `clients` tester (`push_hangs_on_stopped_node`, `wait_fails_during_restart`) and the `connectors` tester, both models.

## How it showed

A small `push` to a node under SIGSTOP never ended. `wait` exited with 1 if it started during a restart. `get` of a truncated file looped behind a proxy that ignores `Range`.

## Cause

Requests without a timeout relied on TCP, but the kernel of a stopped process acknowledges everything. `wait` retried only after a first response. `get` took
repeated bytes for progress.

## Fix

A fixed timeout would end a long `prune` or `verify`, so after 30 s of silence the client requests `/health` on another connection, and fails after 90 s without any
response. It then resets its connection, and a node discards the unread request of a reset connection, so the failed push does not appear when the node continues.
`wait` retries from the start, and `get` counts only new bytes.

## Cost

`wait` on a node that is down fails after 90 s, or with 4 at its `--timeout`, instead of at once. A [stalled disk](command-waits-for-stalled-disk.md) was handled later.

## Test

`HttpClientTest` in `tests/api/http_client_test.cpp`, and `tests/system/test_client_faults.py`.
