# A copy of a disk that met only a cut-off station keeps a revoked token

Found by the `clients` tester, a model (`copied_disk_keeps_revoked_token`).

**How it showed.** An orbital disk met one station, and no archive node. It was copied, a token was revoked, and the disk was lost before its next contact. Another disk met the other
ground nodes. After the copy was restored, the token stayed valid, although the node listed `disk_replaced`.

**Cause.** No witness has seen both disks, so nothing orders them. In a second history, the other disk came first, and the directory was only moved after its contact. The node and every
witness then hold the same state, and the token must stay valid.

**Fix.** None is possible for both histories. Revoking the tokens of every copy that no archive node has answered was tried. It fails the second history, which
`test_moved_directory_keeps_its_tokens_if_a_station_remembers_a_much_older_disk` requires. Delete `api_tokens` whenever you restore a disk.

**Test.** `test_revoked_token_stays_invalid_on_a_copy_of_a_disk_that_met_only_a_station`, which passes since [tokens belong to their inode](tokens-belong-to-their-inode.md). That gives up the second history.
