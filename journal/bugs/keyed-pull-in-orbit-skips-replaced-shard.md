# A keyed pull that was repeated in orbit skipped a replaced shard

A known bug at the start of the round.

**How it showed.** After a corrected `put`, the same `obt pull --idempotency-key` on the orbital node exited with 0 and returned the old file.

**Cause.** The node compared only the stream and the name.

**First fix, since removed.** A node that reaches a gateway asks it for the shard's current SHA-256, and submits a new pull if that differs. Later submissions to the
stream wait behind the question.

Without a reply, the node's state is the same whether or not the shard was replaced. It then returns the first transfer with `awaits_shard_check`,
stores the question, and asks it in its next contact. So it does for a pull whose request has left and whose content it has not heard yet. As for any pull,
the version that counts is the one that the archive has when the request reaches it.

The `clocks` tester, a model, found that the question outlasted an abandonment, so the shard arrived after all. It is now asked only once the pull is visible.
Like any accepted request, it outlasts the revocation of its token.

Two alternatives were rejected. An error, or a wait for the next contact, would stop every restarted job whose files are already in the inbox. A new
conditional transfer would give each retry another id.

**Cost.** A repeated pull takes one round trip, and up to 3 s at the end of a contact or with a gateway of 0.3.0. Between contacts it writes one record.
`--wait` does not wait for the deferred check.

**Now.** The answer still depended on whether the node was in a contact. So [the contract changed](../pull-keys.md): in orbit a key always returns its first transfer.

**Test.** `test_key_in_orbit_returns_its_first_transfer_and_whether_its_file_exists`.
