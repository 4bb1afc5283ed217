# One failed read destroyed a rotated key

**Found by** a model that reviewed the code, and one that tested disk faults.

**How it showed.** One EIO or EACCES on `fleet_state` at a start cut the node off for good. So did one flipped bit, and a SIGHUP with a wrong `fleet_key`.

**Cause.** Any error counted as absence, and the next write replaced the only copy of the secret.

**Fix.** `MembershipCopy` writes only a file that it has read, and repeats the read until that succeeds. The data directory has a second copy, and the two
are merged, which also survives a rollback of the key directory. A damaged file is renamed first. Another fleet key keeps the secrets. The remedy of
`peer_incompatible` names `--restore-key`. The node also restricts a `fleet_state` that others can read; refusing to start would have stranded a satellite.
My first version renamed the damaged file when it read it, which would have made `obt doctor` change files.

**Cost.** The rotated secret is in the data directory too, with mode 0600. A copy is now compared by content, so the complete document also replaces a partial one
of the same version whose write was under way, which the review had suspected.

**Test.** `GeneratedKeySurvivesAnyFaultOfOneCopy`, `UnreadableFilesAreAwaitedAndNeverReplaced`, and the rollback in `test_fleet_outdated_nodes.py`.
