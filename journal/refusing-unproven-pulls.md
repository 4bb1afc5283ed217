# Refusing a pull whose position is not proved

## The problem

After a pull log had lost a record, a gateway rebuilt the order from four kinds of evidence: numbers in signed requests, numbers in its own memory, the
predecessors that requests name, and ids. It withheld offers meanwhile. Each tester found another history in which one of them was missing
([three](bugs/lost-ticket-reorders-pulls.md) stayed open), and [an old orbital disk](bugs/pull-of-returned-disk-is-overtaken.md) misordered pulls without any damage to the store.
A pull holds no data, so a visible refusal costs one repeated command, and a wrong order is a wrong answer.

## The rule

| The pull | Result |
|---|---|
| Has a ticket in the log | It is offered at once. |
| Has had its turn on its node, with a ticket that the log has lost | It is served without a ticket, and refused if the node loses it. |
| Has a lost ticket that a gateway remembers | The gateway logs it again, unless a later pull of the stream has a ticket of the new epoch, or one that this gateway never saw. Then it is refused. |
| Does not name the stream's last request | Its node must prove that it is newer. Otherwise it is refused. |

The node has that proof if its disk knew the last request first, or if its running process accepted the pull: every other process had ended by then.

## Options

All but the last were weighed on paper.

| Option | Why not |
|---|---|
| Refuse every pending pull after any loss of records | A restore would cancel thousands of queued pulls whose order the node and the gateways know. |
| Give a pull with a lost ticket a new one at the end of the stream | The log then has a false order, which the next disk loss makes visible. Moving the later tickets behind it was the code to delete. |
| Let the gateway decide whether a request may follow the last one | Without any fault, a request names a predecessor that was abandoned before its ticket. Only the node knows that the log's last request is an earlier one of its own. |
| Prove the order of two disks by the chains of pushes | It would save the pull between a wipe and a restart, but only where the chain is not adopted, and it needs each request's chain in the pull log. |
| Compare ids | They come from clocks. After a reset to 1970, every repetition would be refused too. |
| Serve it without a ticket, and let the node prove or refuse | Chosen. |

## What the first draft of the rule missed

- A node that restarts between all of its contacts could never pull again after a wipe, because each repetition was as unproved as the first. The node now stores the
  last request that it has heard of, and its next request names it.
- That the disk knows the last request proves nothing if it has just adopted it from an offer, and a small file is published before the gateway answers. The offer now says that it is the last request.
- A ground request names no predecessor, so a request whose ticket was lost still named the log's last one, and followed it. Each record with a ticket now repeats its stream's last request.
- `abandon --predecessors` took the predecessors from the tickets, and missed a pull that is served without one. It uses the numbers that the node has signed.

## Cost

A pull that is accepted between a wipe and a restart, with no contact in between, was delivered and is now refused, if only the lost disk knew its stream's last request.
The proof is the node's, so a satellite of 0.4.0 still confirms every request. The simulator's checker no longer excuses any misorder of pulls by a returning disk.

## The refusal outlasted the first contact

A model that tested the change wiped a satellite, gave it a contact, pulled into an old stream between contacts, and restarted it. The pull was refused. The new disk learned
a stream's last request only from an offer or a confirmation, so each stream kept that risk until its first pull, however much later. A replacement had it too.

The `InboxCheck` that follows each boot already goes through all lost pulls, so it now carries the last requests of their streams. Sending those of all streams after each
boot would cost uplink in proportion to the streams, with no loss at all.

That missed each stream in which no pull had become visible. So all streams are sent after all, in pages that the node confirms: about 30 bytes a stream for each boot.

**Test.** `RestartRefusesNoPullOnceTheNewDiskHasHadAContact`. Before the fix, the same history failed on real processes.

## The node gave another reason

A node that heard of the gateway's refusal through a final notice called the pull `lost_with_disk`, because the notice had no cause. Random seed 1000000088 found it. The notice's `is_order_unproven` now says so. The case needs a rare timing, and has no directed test.
