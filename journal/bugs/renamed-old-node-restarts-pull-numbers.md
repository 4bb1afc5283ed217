# Open: an orbital node that is renamed while it runs 0.3.0 restarts its pull numbers

Found by the `disks` tester, a model (`rolling_rename --upgrade --old-satellites`).

**How it shows.** A stream's pulls get the sequence numbers 1 to 7, and after the rename 1 again.

**Cause.** The inbox of 0.3.0 names its log after the node, and so starts an empty one. 0.4.0 keeps the log.

**Fix of the upgrade.** 0.4.0 continued the newer of the two logs, so it would have repeated 2 to 7 as well. It now continues each stream after its highest
number in any log.

**Why the rest is open.** The orbital node assigns the numbers from its own disk, and no message to 0.3.0 can raise them. A gateway could only withhold every pull
from a renamed node of 0.3.0. That was rejected: it cannot tell such a node from one that was renamed long ago, whose pulls would stop with the upgrade of
the archive. `docs/disk-loss.md` requires 0.4.0 of a node that is renamed.

**Tests.** In `tests/system/test_renames.py`: `test_upgrade_continues_the_pull_sequence_from_before_a_rename`, and
`test_renamed_node_of_the_old_release_continues_its_pull_sequence`, which is expected to fail.
