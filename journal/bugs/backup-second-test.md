# Faults of the rewritten `archive copy`

Found by the `restore` tester, which tried to break the rewrite, and the `operator` tester. Both are models.

| How it showed | Cause | Fix |
|---|---|---|
| A directory that was published during a copy arrived as a tar file, or was packed anew with other bytes. Status 0. | The logs were read before `objects/` was listed, so a new file passed for one without records. | The logs are read again after the listing. |
| The same bytes changed for another program's tar whose records had expired. | Its layout was looked up by a SHA-256 that was unknown. | The key's only layout is used. |
| A copy overwrote the salvaged `objects/` of another archive, or mixed with its interrupted first copy. | The check of the destination skipped `objects/`, and the marker of a first copy named no archive. | Both are refused. |
| A copy onto the source, under another endpoint, exited with 0. | Endpoints were compared as text. | A probe that is written to the destination must not appear in the source. |
| The manual's remedy for one lost file, `prune --vanished`, made the next backup delete other files' last copies. | It records every absent file. | The remedy is `rm` for that file. |
| A full backup disk never dropped pruned files. | Removals came last. | After `ENOSPC`, [expendable](full-backup-drops-rank.md) deleted files are removed, and the copy is repeated. |
| That fix removed the backup's only model, because a later `metrics.json` had been copied (the `limits` tester, a model). | Any later file counted as the successor. | A deletion waits for all later files. Early removal needs a later file of the same series. |
| A restore by root left a store that the service could not write. | New directories belonged to root. | It is refused, with the command to use. |
| `verify` beside `prune` reported a deleted file as FAILED. | It looked for a deletion only before the read. | It looks again after a failure. |
| A tar that S3 had accepted, but that cannot be unpacked, was never copied to a directory. | | It is stored as a file. |

**Cost.** Three requests for the probe. An interrupted first copy of 0.3.0 cannot be continued, because nothing shows whose it is.

**Tests.** `tests/system/test_backup_rules.py` and `test_backup_random.py`.
