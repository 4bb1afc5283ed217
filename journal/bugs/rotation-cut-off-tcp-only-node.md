# A rotation cut off a ground node behind a NAT or on TCP only

**Found by** two models, which tested changes of the fleet and a record of requests under faults.

**How it showed.** A station or gateway that had missed a rotation, or lost its disk after one, never connected again.

**Cause.** Introductions were UDP datagrams to the configured address.

**Fix.** They also travel over TCP, and the answer uses the same connection: see [catching up](../catching-up.md).

**Cost.** One more connection attempt a second to each of at most 16 silent peers.

**Test.** `test_fleet_catch_up_indirect.py`.
