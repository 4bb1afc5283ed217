# Leads without a cause or a test

A last check of 2,900 recorded submissions under faults, with the `record` tester's checker, left these. None is traced.

- After a damaged commit and `archive accept`, `verify` exited with 1 in one run. The repetition verified all four files, while `streams_await_report` was still listed.
