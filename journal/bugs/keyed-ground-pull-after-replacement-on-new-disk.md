# After a replacement, a gateway with a new disk delivered a keyed ground pull twice, or never

Found by the `exports` tester, a model. The duplicate was a regression of [the fix for renames](keyed-ground-pull-after-rename.md). The missing delivery is also in 0.3.0.

**How it showed.** `obt pull a --to sat-01 --idempotency-key K` was repeated after `sat-01` got a new id, on an archive node with a new disk.
If the replacement already had the shard, it got it again. If it had had no contact, the command printed the former node's transfer as `visible`, exited with 0, and requested nothing.

**Cause.** A gateway that reads a pull log from index 0 attributes every pull in it to the node that now has the log (`TicketIssuer::ensure_entry()` and `apply_outcome()`).
So `resolve_node_key()` took `K/sat-01` for the replacement's key, and did not look for `K/@ID`.

**Fix, of the duplicate only.** If the destination has both keys, `K/@ID` has precedence. Only a replacement creates that key.

**Cost.** One more lookup in the local catalog for a repeated key.

**What that left open.** Before the replacement's first contact, such a gateway still requests nothing. A fix must keep the former id with each status, while a replacement still inherits the
pending pulls and the stream order of its log. That changes how every pull record is applied, and was not tried for lack of time.
From reading, two duplicates also remain: if the key is repeated while the new gateway has read the log only up to a record before `K/@ID`, and if it is repeated
first on the new gateway, which requests the lost pull again under `K/sat-01`, and then on one that kept its disk. A new key for the replacement avoids all three.

**Fix.** [The stored key has the id](../pull-keys.md), and a replacement no longer inherits pending pulls.

**Tests.** `test_keyed_pull_is_requested_for_a_replacement_before_its_first_contact` and `test_each_id_gets_each_shard_once`.
