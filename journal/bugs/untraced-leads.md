# Leads without a cause or a test

Models that fixed other bugs noticed these.

- If an orbital node's first report of a contact is larger (remove `is_contact_new` in `ground_reporter.cpp`), the history `expired_ordinal_with_undecided_chain`
  reports a visible push as `recovered` in 5 of 250 timings, such as seed 2213734.
- By reading: a restated outcome is checked only for its last byte. After an unnoticed restore, another push with that sequence number and name could pass for its file.

A last check of 2,900 recorded submissions under faults, with the `record` tester's checker, left these. None is traced.

- After a damaged commit and `archive accept`, `verify` exited with 1 in one run. The repetition verified all four files, while `streams_await_report` was still listed.
