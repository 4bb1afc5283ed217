# A pull whose ticket was lost followed its successor

Found by a sweep of simulator seeds (1000000289). Models minimized and traced it. It showed in 6 of 60 timings of that history.

**How it showed.** One record of a pull log was damaged, and the only gateway and the orbital node both lost their disks. After `obt archive accept`, two pulls
of one stream appeared in the wrong order. No file was lost.

**Cause.** A later record still had the successor's ticket. A station supplied the earlier request again, which got a new ticket at the end of the stream.

**First fix, since removed.** That request has its lost number, which the node signed. The record with its new ticket also renumbers the stream's pending tickets that followed that number.

The `links` tester, a model, then showed the same misorder with a station that was down: the new disk took the successor's ticket before the request arrived. So:

- If the log has a gap, the gateway offers no ticket that may follow it while the node's new requests wait for silent nodes. The same events end both waits:
  the station's answer, a decommission, or `obt abandon ID --predecessors`.
- A request that still comes too late is refused as `out_of_order`. That is the case if the node has lost it, and the stream's last request is newer and is
  finished or on the node.
- A restored orbital disk can supply the request in its revision without a ticket. It then goes before the pending ticket whose request names it.
- A restart of the gateway forgets the tickets' numbers from before the epoch. The gateway then uses the predecessor that each request names.

**What that left open.** The `releases` tester, a model, found the last two of these.

- A ground request names no predecessor, and never becomes a stream's last request. If only ground requests follow the lost ticket, a gateway restart after
  `obt archive accept`, or a decommissioned station that returns, still lets them appear first. After such a restart, a request without its lost number also
  goes to the end of the stream, or is refused if its node has lost it.
- After such a restart, only the lost ticket's direct successor waits, because the predecessor of each later pull has a ticket. Once the node has taken the stream's last
  request, the one that the station supplies is refused as `out_of_order`, although no pull has appeared before it.
- A node of 0.3.0 drops the predecessor's id from a request when it takes the ticket. After such a restart, the station's revision of the successor therefore ends that pull's wait,
  and it can appear before the request with the lost ticket.

**Fix.** No order is reconstructed. The tickets that the log has are offered, and a pull whose ticket is lost is [refused](../refusing-unproven-pulls.md) unless its node has already given it its turn.

**Tests.** `tests/system/test_lost_ticket.py`, and the histories `lost_ticket_at_silent_station`, `lost_ticket_at_decommissioned_station` and `lost_ticket_on_restored_disk`.
