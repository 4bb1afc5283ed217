# Nodes without the payload key sent plaintext

**Found by** two models, which tested changes of the fleet and the caveats of the manual.

**How it showed.** A gateway with the key files of 0.4.0 served pulls unencrypted. So did a satellite push, after it had lost its disk beside a read-only key directory.
Once the fleet had a key, a station of 0.4.0 carried nothing, and no problem named it.

**Cause.** A missing key meant a fleet that had not finished its upgrade.

**Fix.** No such fleet runs beside this release. A pull waits for the key, and a push is refused with the remedy, which an outbox repeats. Transfers that were
accepted unencrypted finish. A peer before 0.5.0 is listed as `node_too_old`, and the exchange of whole plans with it is deleted. A station can still confirm a
guessed file by its SHA-256; hiding that changes the manifest, and was not attempted.

**Cost.** Such a satellite accepts no push until its next contact.

**Test.** `test_encryption.py`, and `test_node_of_an_unsupported_release_is_a_problem_until_its_upgrade`.
