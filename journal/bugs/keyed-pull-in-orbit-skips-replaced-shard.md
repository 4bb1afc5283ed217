# A keyed pull that was repeated in orbit skipped a replaced shard

A known bug at the start of the round. It is fixed in a contact, and **open between contacts**.

**How it showed.** After a corrected `put`, the same `obt pull --idempotency-key` on the orbital node exited with 0 and returned the old file.

**Cause.** The node compared only the stream and the name.

**Fix.** A node that reaches a gateway asks it for the shard's current SHA-256, and submits a new pull if that differs. Later submissions to the
stream wait behind the question.

**What remains.** Without a reply, the node's state is the same whether or not the shard was replaced. For an unchanged shard it has promised to
return the first transfer, so it must return that in both cases. Three alternatives were rejected. An error, or a wait for the next contact, would
stop every restarted job whose files are already in the inbox. A new conditional transfer would give each retry another id. A comparison in the next
contact would deliver a file that no client was told of, even if the `put` came after the retry. The returned status names the SHA-256 of its file.

**Cost.** A repeated pull takes one round trip, and up to 3 s at the end of a contact or with a gateway of 0.3.0.

**Tests.** `test_keyed_pull_in_a_contact_delivers_a_replaced_shard_once`, and `test_keyed_pull_between_contacts_requests_a_replaced_shard`, which is
expected to fail.
