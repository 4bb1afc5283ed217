# Open: an orbital node that is renamed while it runs 0.3.0 restarts its pull numbers

Found by the `disks` tester, a model (`rolling_rename --upgrade --old-satellites`).

**How it shows.** A stream's pulls get the sequence numbers 1 to 7, and after the rename 1 again.

**Cause.** The inbox of 0.3.0 names its log after the node, and so starts an empty one. 0.4.0 keeps the log.

**Why it is open.** The faulty code is in the old release, and the orbital node assigns the numbers. `docs/disk-loss.md` required 0.4.0 only of archive
nodes, and now requires it of the renamed node too.

**Test.** `test_renamed_node_of_the_old_release_continues_its_pull_sequence` in `tests/system/test_renames.py`, expected to fail.
