# A new payload key kept a gateway from starting

**Found by** a model that tested changes of the fleet.

**How it showed.** After the loss of every copy, the directory from `keygen` was refused.

**Cause.** Once a fleet had a document, `keygen` kept each `public_keys`, which named the lost key.

**Fix.** It rewrites a list whose payload key has no secret.

**Cost.** None.

**Test.** `test_fleet_outdated_nodes.py`.
