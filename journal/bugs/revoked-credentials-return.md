# A revoked token or a replaced key returned

Found by the `recovery` tester (`revoked_token_returns_with_old_disk`, `truncated_public_keys_are_reloaded`) and the `durability` tester
(`keygen_replacement_not_durable`), models, at the start of the round.

| How it showed | Cause | Fix |
|---|---|---|
| A revoked token deleted a file after the data directory was restored. | The token file was trusted even while the node listed `disk_rolled_back`. | When a witness shows that a later disk was in use, the node revokes every token that `api_token` has not created in this process. The journal records that, so a crash or a full disk does not undo it. |
| A power loss brought back a stolen key, or left an empty token. | `keygen` synced only rotations. | It syncs every file before its rename, and the directories after. A node also syncs the files that it loads, because `scp` does not. |
| SIGHUP accepted a `public_keys` that was cut at a line end. | Only the node's own key was checked. | A peer that the file lacks keeps its key. |

Revoking only if a witness remembers a later revocation was rejected: a satellite may revoke a token and lose its disk before any contact.

**Cost.** After a restoration, jobs need new tokens. `keygen` takes three syncs for each file, or a few `syncfs` calls above 64 files.

**Limit.** Until its first contact a node cannot know that its disk is old. Refusing named tokens until then would refuse a satellite's checkpoints after
every restart.

**Tests.** `tests/system/test_revocation.py`, `tests/base/security/api_tokens_test.cpp`.
