# `rsync` onto the original directory restored a revoked token

Found by the `clocks` tester, a model, in [an earlier fix](new-disk-with-clock-behind-loses-tokens.md).

[A later design](tokens-belong-to-their-inode.md) replaces this fix.

**How it showed.** A token was revoked after a backup of a disk that had no later contact. After `rsync -a` from that backup, the token was valid again.

**Cause.** No witness knew of the revocation, and the node recognized a copy only by the ctime of `node_id`, which `rsync` skips.

**Fix.** `api_tokens` records a fingerprint of the inode and birth time of the directory in which it was written. If that is the current one, and the file's mtime precedes its birth time, a backup has replaced
the file. The node then revokes its tokens before it serves a request. A moved directory has another fingerprint, so it keeps its tokens, and the node writes the file again.

The first version used the ctime of `node_id`. The `saves` tester, a model, showed that `cp -a`, `tar -x` and a later `chown -R` change that, so that the restore passed for a move.

The `upgrades` tester, a model, showed that a backup from before the upgrade passed for a move too, because 0.3.0 records no fingerprint. A move copies `node_id` as well, so such a file now counts as restored if it is a copy and `node_id` is not.

**Open.** If the restore of a 0.3.0 backup recreates `node_id` (`tar -x`, or a copy into the emptied directory), or the directory was moved earlier, the revoked token returns. The files equal those of a move before the upgrade, whose
tokens must stay valid. A separate marker file would cover only restores that delete nothing, and was not tried. The last case of `test_backup_of_release_0_3_0_restores_no_revoked_token` is expected to fail.

**Limit.** A device image has the bytes and timestamps of a disk that was switched off at the time of the backup. If the disk had no contact between the backup and its loss, no peer
differs either, so no fix is possible. The fix also needs birth times, and a clock that is not behind the backup's mtime during the restore.

**Cost.** One more field in `api_tokens`, which earlier releases ignore, and one write after an upgrade or a move. Restoring only that file revokes its tokens too, and so does copying the files out of the directory and back into it. The upgrade revokes the tokens of a file that was restored in place under 0.3.0 and has not been written since.

**Tests.** `test_backup_of_release_0_3_0_restores_no_revoked_token`, `test_token_of_release_0_3_0_survives_a_move_before_the_upgrade`, `test_restore_in_place_that_changes_node_id_revokes_tokens`, `test_tokens_survive_a_move_but_not_a_restore_of_their_file`, `CopiedFileLosesItsTokensOnlyInTheDirectoryThatWroteIt`, and the `rsync` case of
`test_revoked_token_stays_invalid_on_a_copy_of_a_disk_that_had_no_contact`. Its `device image` case is expected to fail.
