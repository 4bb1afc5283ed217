# Commands as records, and restore claims

## The problem

A gateway forwarded `abandon` to the transfer's owner, polled the mirrored status for 5 s, and then exited with 0 either way. An owner
that hung and died lost the command. Decommissions were mutable keys that only the opening of a contact removed, so a station whose
contact never closed stayed decommissioned. A drain was known only to its station. `rm` consulted only its own gateway's catalog.

## Commands

| Option | Verdict |
|---|---|
| Acknowledge after the owner's disk has it | That disk can be lost, and a partitioned gateway could accept nothing. |
| One log for each orbital node | 1,024 logs to poll, for a few commands a day. |
| One log for the fleet | Chosen. Each gateway polls it every 2 s, and reads all of it at start. |

These were argued, not measured. The log has no snapshot, so start-up reads grow with the number of commands ever given.

- A priority is not idempotent: a replay would undo a later change made in orbit. So a second record confirmed it, until [versions](priority-register.md) replaced that. An equal priority
  in the manifest is no confirmation, because "5, then back to 0" would end while the 5 still waits in a mailbox.
- The record alone does not stop a pull whose offer and data are already at a station. So every gateway posts abandonments, not only the
  owner, and a gateway serves no pull before it has read the log.
- Failure verdicts last until an operator acts, and 64 of them filled the only message. They now have their own `Outbox`.

## Decommissions and drains

Refusing to decommission a node in contact fails, because a contact stays open for up to 10 s after its peer dies. The gateway
asks for a status instead, and the reply ends the decommission.

A drain cannot end "when the node is heard", since a drained station is heard until it stops. The station therefore reports its state
with a version, and accepts nothing until the log has its return. The version keeps a gateway with a stalled write from logging
"drained" after another has logged the return. The cost: `drain --cancel` takes effect only with a working store.

## Restores and deletions

| Option | Verdict |
|---|---|
| `rm` reads every pull log first | Up to 1,024 reads, and still a race. |
| Log the ticket, then claim the file | After a crash between the two, a retry is acknowledged without a claim. |
| Claims as records of the deletion log | Every `rm` needs the whole log, or a new table in the catalog. |
| Claims as keys, ordered by an empty deletion record | Chosen. It adds two writes to a restore, and one listing to `rm`. |

A gateway can die between its claim and its ticket. A timeout must not decide that, so the claim names the index of its ticket's record, and
whoever finds that index free fills it with an empty record.

## Ground requests on a stalled store

The 5 s limit was checked only when a store request failed, which a stalled request does late. It is now a timer. A refusal
must be true, and a gateway without its store cannot know whether another has logged the same key. Such a request gets an error instead.
