# A restore repeats a priority command over a later one (open)

A developer, a model, found it by reading, and the simulator shows it.

**How it shows.** A backup has a `priority` command, but not its confirmation. A later command is confirmed. After the restore and a restart of the gateway, every node returns to the first priority.

**Cause.** The restored log presents the first command as pending. Only a running gateway remembers that it has applied it.

**Not fixed.** The gateway must tell that command from one that another gateway appended after the restore, so it would have to store every confirmed nonce. The last two changes of this logic each reverted a priority in another history.
Repeat the later command after a restore.

**Test.** `SimulatedPullCommandTest.KnownIssueRestoreRepeatsAPriorityOverALaterOne`, expected to fail.
