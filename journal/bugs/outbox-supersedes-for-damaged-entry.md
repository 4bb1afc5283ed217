# The outbox deleted an intact entry for a damaged one

Found by a model that tested disk faults, after a reviewing model had predicted it. One flipped bit in the newest entry left no checkpoint.

**Cause.** Blocked entries counted as successors, and no CRC was read.

**Fix.** The successor is read first, unless the caller has just sealed it. A damaged one becomes `blocked`, so it is not read in each retry.

**Cost.** One read of a checkpoint, by a drainer whose node is down.

**Tests.** `test_damaged_outbox_entry_supersedes_nothing`, `test_only_a_later_step_of_the_same_job_supersedes_a_step`.
