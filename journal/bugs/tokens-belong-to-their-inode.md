# A plain `cp` revived a revoked token

**How it showed.** `cp backup/api_tokens data/` gives the file a new mtime, and 0.4.0 recognized a restored file only by an mtime before its birth time. It also exempted moved directories, so
[a copy of the whole directory](copied-disk-met-only-a-station.md) and [a backup of 0.3.0](rsync-restores-revoked-token.md) could pass for a move. That was the third rule that tried to tell a move from a restore.

**Cause.** A move and a restore produce the same files. No rule can keep the tokens of one and revoke those of the other.

**Options.**

| Option | Result |
|---|---|
| More timestamp rules | Each of three attempts had a counterexample. |
| Revocations in the archive's log | An isolated satellite cannot read it. |
| The file names the inode that the node wrote it to: its number and birth time | Chosen. Every change writes a new inode, so a copy is in another inode even if `cp` overwrites the current file. |

Two cases needed more than that. A backup of hard links (`cp -al`) keeps the former inode, so a change empties that inode if it has other links. And a file of 0.4.0 names no inode, yet the upgrade must keep its tokens. It is
accepted by the rule of 0.4.0 (`migration/legacy_tokens.cpp`), only until the first write creates `api_tokens.upgraded`. The plan was to delete that rule, but accepting every such file would have let a restore
into an emptied directory revive a token that 0.4.0 revoked.

**Cost.** A data directory that is moved to another file system loses its tokens.

**Limit.** A device image has the same inodes. A whole backup from before the upgrade, restored into a new directory or without its timestamps, equals a directory that has not been upgraded yet.

**Tests.** `api_tokens_test.cpp`, `test_revocation.py`. Two tests asserted that a copied directory keeps its tokens; they now use a renamed directory and a changed ctime.
