# Stricter commit rules made `watch` miss ordinary saves

Found by the `saves` tester, a model. The fixes of watch-trusts-change-times.md and watch-active-sidecars.md caused all but the last three.

## How it showed, cause and fix

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `buffered_json_log`, `digit_in_directory_name` | One open file stopped every push. | Each save restarted its 30 s timeout. | The timeout starts at the file's birth. An older empty file, or JSON lines, is not awaited. |
| `callback_export` | No Trainer checkpoint was pushed. | `pytorch_model.bin` was never an addition. | It is one beside committed weights of another format. |
| `fast_copy`, `external_copy` | A copy that was renamed to `last/` was not pushed. | The name needed a number. | Undone; see watch-rename-without-evidence.md. |
| `renamed_marker` | No push | The marker had to be the last entry. | Only if a state file was rewritten in place. |
| `copied_marker_with_pickle`, `copied_marker_with_renames` | Only the first save was pushed. | Every format had to be known, and renames looked like `chmod -R`. | An unknown format passes if its ctime shows no `chmod -R`, or fits a rename. |
| `upgrade_pending`, `upgrade_copy` | A skipped save, or an older `latest` | Version 3 of the state file counted more files as state. | Records of unchanged checkpoints are converted. |
| `smaller_series`, `short_last_shard` | Whole files went to `STREAM.late`. | A size had to repeat exactly, and recently. | Any similar size of the series counts. Whole pickles and NumPy arrays are exempt. |
| `single_state_file` | `chmod -R` committed a mixture. | One state file counted as one save. | The marker must be a copy. |
| `preallocated_weights` | Half a final model became `latest`. | Its size counted as its end. | Weights with a hole do not commit themselves. |
| `sample_images` | Every upload failed. | A new image counted as a change. | 30 s after the save, new sidecars are left out and named. |
| `copied_tracker` | The newest save waited for the next. | Nothing was inferred for trackers. | The rule for copied markers applies. |
| `clock_step` | No push after the clock stepped back | The save looked like a rollback, and its directory's mtime like a deletion. | A ctime that precedes the record, or the file's birth, shows the step. |

## Cost

- A sidecar that is open but still empty at the marker is pushed as it is, with a message, and the checkpoint is pushed again once it is whole.
- While an open, partly written sidecar is less than 30 s old, a save can be overwritten before its push.
- A crashed overwrite of a save that no watcher recorded is pushed if it recreated its files, `chmod` then changed only the marker, and the directory gained an entry.
- A version 3 record stays unconverted if its checkpoint is gone or its media or database have changed, so a copy of it is not recognized. No release wrote that version.

## Test

Each row has one at the end of `tests/system/test_watch_commits.py` or `test_watch_sidecars.py`.
No test has a birth time in the future, which needs a mounted disk image; the tester's script does.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.
