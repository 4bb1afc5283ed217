# A prefix is a transfer of its own

## Problem

A prefix in orbit had its last shard's id, and lived in a table beside the ledger ([orbital-data-sets.md](orbital-data-sets.md)). So each feature of a pull needed a second
implementation, and testers found nine places that lacked one: `wait`, `abandon`, `--predecessors`, priorities, deadlines, the bid for a relayed pass, and the ground's status and order.

## Options

None was timed; the count of mechanisms decided.

| Option | Result |
|---|---|
| Keep the shared id, and widen the commands | The last shard could no longer be named, and the ground would still know nothing. |
| An own id, with new messages for status, outcome and commands | Three more protocols, each with its own durability on the gateway. |
| Release every shard at once | A million pulls exceed the ledger. |
| **A ledger entry with a manifest that asks for no ticket** | Reports, commands, the log of outcomes, the schedule and the search after a disk loss already serve entries. Chosen. |

The manifest's ticket names its own request as the previous one. No real request does, so the signed format is unchanged. Satellites upgrade last, so every gateway knows the meaning.
A single pull behind a prefix has such a manifest too, and a revision turns it into an ordinary request.

## Consequences

- A delivered prefix is `visible` without a file. File listings and events omit it, because programs open the path of each `visible` event.
- It is `abandoned` if any shard was, and otherwise `refused` if any was. That is the highest exit status of waiting for each.
- It is booked behind the pulls of its stream until its last shard has a ticket. After that it would lend its priority to later pulls, so it leaves the schedule.
- A pending prefix of 0.5.0 keeps its id and the ids of its released shards, and its last shard gets the unused id below the first. One that 0.5.0 had released entirely stays single pulls.
- Each prefix costs one more entry on each node and one more outcome in the log.
