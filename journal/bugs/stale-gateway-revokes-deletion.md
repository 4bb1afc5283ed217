# A gateway that had missed an `rm` revoked that deletion

Found by the `recoveries` tester, a model. It was a regression of a fix in [restated-deletion-hides-returned-file.md](restated-deletion-hides-returned-file.md).

**How it showed.** A file's deletion was restated and revoked. While a second gateway was down, the file was deleted again, the store lost that record, and `accept` restated it.
The second gateway then logged a revocation, so every node listed the deleted file as `failed`.

**Cause.** The catalog recorded only that it had applied some revocation of the file. A gateway took that for a lost revocation of the last restatement, although it was the
earlier one, which the log still had.

**Fix.** The catalog records the log index of the revocation. A gateway logs it again only if the log has no revocation of that file at or after that index.

**Cost.** None.

**Test.** `RestatedDeletionTest.GatewayThatMissedALostDeletionDoesNotRevokeItsRestatement`.

**Later.** Gateways no longer restate or revoke deletions, and the tests of that mechanism went with it: see [final-deletions.md](../final-deletions.md).
