# A stolen key stayed valid, a revoked token returned, and a valid one was revoked

Found by the `restore` tester, a model, in the [first fix](revoked-credentials-return.md) of revocations.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `stolen_key_stays_valid_after_node_removal` | After any node's removal, SIGHUP replaced no key. | One missing peer rejected the whole key file. So did any error in `cluster.toml`. | The cluster file, the keys and the API's credentials are reloaded each by itself. Only the missing peer keeps its key, and the node lists `reload_failed`. |
| `revoked_token_returns_with_live_snapshot` | A snapshot from just before a revocation passed for the current disk. | Witnesses compare the journal's position, which a revocation did not advance. | A revocation advances it. |
| `revoked_token_returns_with_first_image`, `new_disk_loses_valid_tokens` | An old image kept its tokens, and a new disk lost its own. | The node guessed which of two disks came first from whether any witness had answered it. | A witness remembers a node's last 16 disks, and says if it knew this one before the other. Otherwise the disks' creation times decided, which was [another bug](new-disk-with-clock-behind-loses-tokens.md). |

**Cost.** A disk report grows by about 10 bytes.

**Tests.** `tests/system/test_revocation.py`.
