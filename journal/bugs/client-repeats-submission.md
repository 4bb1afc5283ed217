# A pull was delivered twice after a connection closed

Found by the `connectors` tester, a model.

## How it showed

One `pull --to` command made two pulls for a node, and exited with 0.

## Cause

libcurl repeats any request whose reused connection closes before the first byte of the response.

## Fix

A callback that precedes each attempt aborts the second one, unless the method is GET. The error says that the request may have taken effect. Connections are reused for 30 s
of idleness, half of the node's limit, so the node's own timeout does not cause such errors.

## Cost

Such a command now fails, and needs `--idempotency-key` for a safe retry.

## Test

`test_submission_is_not_repeated_when_a_reused_connection_closes`.
