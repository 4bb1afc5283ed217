# A rotation silenced a satellite that transmits only when planned

**Found by** a model that tested changes of the fleet.

**How it showed.** Its plan had ended, and a gateway had a new key or had been replaced. It listed `plan_rejected` and never transmitted again.

**Cause.** The plan in the beacons had the gateway's new signature, but introductions covered only the station and the satellite. The document needs a contact.

**Fix.** A station or neighbor also introduces the gateways to such a node. This works for satellites of 0.5.0 too.

**Cost.** One datagram every 3 s for each gateway, while the node is silent.

**Test.** `test_fleet_catch_up.py`.
