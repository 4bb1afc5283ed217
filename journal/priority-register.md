# A priority is a versioned register

## Problem

A priority can change on any gateway and in orbit, and commands wait in mailboxes for a contact. Release 0.4.0 identified each command by a random nonce. Nonces have
no order, so each gateway reconstructed one: a set of the nonces that it had seen, the revision that had signed each, and a confirmation record in the log. Three rounds
of fixes ([1](bugs/priority-command-applied-twice.md), [2](bugs/earlier-priority-returns.md)) left two simulator tests that were expected to fail:

- A backup had a command but not its confirmation. After the restore and a restart, that command replaced a later one.
- A gateway with a new disk listed the last command's priority, not a later change in orbit.

## Design

The register is (version, revision, priority). A command's version is the epoch and index of its record in the command log, and its revision is 0. A change in orbit keeps the
version, and has its manifest's revision. The higher pair wins, everywhere: on the node, in the log, and in what a gateway lists.

A gateway requests the log's priority for as long as that is newer than the manifest's. So no confirmation is needed, and a node that was rolled back is corrected by
the same comparison. When a manifest shows a change in orbit, the gateway logs that register, which is what a gateway with a new disk lacked.

| Question | Options | Choice |
|---|---|---|
| Where the version travels | A new field, or the nonce's | The nonce's. A satellite of 0.4.0 applies any other value and signs it, so gateways need no second path for it. |
| Nonces in pending manifests and in the log | Convert them, or order them | They are signed or write-once. A version has 40 bits, so a nonce is recognized by its higher bits, wrongly once in 2^24, and precedes every version. |
| A command that is appended again after a restore | Its new position, or its old version | The old one, which the record holds. With the new position, the first bug remains. |

The log position alone was not enough. If the command log's last records are lost together with the disks of all ground nodes, no epoch begins and positions
are used again. The node would have ignored the next commands. A new command therefore also exceeds the version in the manifest that its gateway has. I first thought that the loss of
the gateway's disk sufficed, but the test showed that a station remembers the position too.

**Limit.** After such an unnoticed loss, a command that is given before the gateway has the node's newest manifest can still be ignored. The status shows that after the next
contact. Commands that 0.4.0 logged still have no order among themselves after a restore.

## Tests

The two expected failures are ordinary tests in `simulated_pull_command_test.cpp`. `test_mixed_fleet.py` covers satellites and commands of 0.4.0, and the unnoticed loss.
