# One unreadable log keeps a node from starting (open)

Recorded as a limit of 0.3.0, and shown by the `recovery` tester (`unreadable_journal_log_prevents_start`), a model, at the start of the round.

**Cause.** A log without a readable block counts as a failed device, even if it has only 12 KiB.

**Attempt.** The node treated such a log as lost commits, like a deleted one, if another file of the journal was readable. The `disks` tester, a model, showed
that this was worse. A temporary error quarantined intact pushes. If the log became readable again, two pushes shared one payload file, and abandoning one destroyed
the other. While it stayed unreadable, no compaction succeeded. So the change was undone.

A fix must remove the log from the journal for good, and take payloads back from the quarantine if its records return.

**Test.** `QuarantineTest.KnownIssueOneUnreadableLogPreventsTheStart` expects the failure.
