# An error after acceptance hid the accepted transfers

Found by the `clients` and `guards` testers, models, at the start of the round (`push_timeout_exits_with_error_after_acceptance`,
`pull_prefix_timeout_exits_with_error`).

## How it showed

`push --timeout` with a slow upload, and `pull PREFIX/ --timeout` with many shards, exited with 1 and printed nothing. A script that retried submitted everything twice.

## Cause

Every request was cancelled from 2 s after the deadline, a cancelled first poll was fatal, and any exception skipped the output.

## Fix

The time for final responses starts no earlier than the acceptance, and pulls that it does not suffice to poll count as timed out. `push` and `pull` print what
was accepted after any error, also one of a later node or batch.

## Cost

After a timeout, a pull that was not polled is printed in the state of its acceptance.

## Test

The first four tests of `tests/system/test_client_faults.py`.
