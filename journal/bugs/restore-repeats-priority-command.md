# A restore repeats a priority command over a later one

A developer, a model, found it by reading, and the simulator shows it.

**How it shows.** A backup has a `priority` command, but not its confirmation. A later command is confirmed. After the restore and a restart of the gateway, every node returns to the first priority.

**Cause.** The restored log presents the first command as pending. Only a running gateway remembers that it has applied it.

**Fix.** Commands have [versions](../priority-register.md), and the manifest has the last one that its node has applied. Two earlier changes of the nonces' logic had each reverted a priority in another history.

**Test.** `SimulatedPullCommandTest.RestoreRepeatsNoPriorityOverALaterOne`.
