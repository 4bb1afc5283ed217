# `rsync` onto the original directory restored a revoked token

Found by the `clocks` tester, a model, in [an earlier fix](new-disk-with-clock-behind-loses-tokens.md).

**How it showed.** A token was revoked after a backup of a disk that had no later contact. After `rsync -a` from that backup, the token was valid again.

**Cause.** No witness knew of the revocation, and the node recognized a copy only by the ctime of `node_id`, which `rsync` skips.

**Fix.** `api_tokens` records a fingerprint of the inode and birth time of the directory in which it was written. If that is the current one, and the file's mtime precedes its birth time, a backup has replaced
the file. The node then revokes its tokens before it serves a request. A moved directory has another fingerprint, so it keeps its tokens, and the node writes the file again.

The first version used the ctime of `node_id`. The `saves` tester, a model, showed that `cp -a`, `tar -x` and a later `chown -R` change that, so that the restore passed for a move.

**Limit.** A device image has the bytes and timestamps of a disk that was switched off at the time of the backup. If the disk had no contact between the backup and its loss, no peer
differs either, so no fix is possible. The fix also needs birth times, and a clock that is not behind the backup's mtime during the restore.

**Cost.** One more field in `api_tokens`, which earlier releases ignore, and one write after an upgrade or a move. Restoring only that file revokes its tokens too, and so does copying the files out of the directory and back into it.

**Tests.** `test_restore_in_place_that_changes_node_id_revokes_tokens`, `test_tokens_survive_a_move_but_not_a_restore_of_their_file`, `CopiedFileLosesItsTokensOnlyInTheDirectoryThatWroteIt`, and the `rsync` case of
`test_revoked_token_stays_invalid_on_a_copy_of_a_disk_that_had_no_contact`. Its `device image` case is expected to fail.
