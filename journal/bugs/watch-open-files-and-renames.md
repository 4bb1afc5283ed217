# `watch` waited for open logs, ignored renames, and trusted `chmod`

Found by the `limits` tester, a model, in this round's own fixes. 0.3.0 had none of these bugs.

## How it showed

1. An open `history.csv` stopped every push of an overwritten checkpoint, and an open `stdout.txt` that of a final model (`open_csv_blocks_overwritten_checkpoint`,
   `once_omits_final_model_beside_open_file`).
2. After `chmod -R`, an overwrite that had crashed in its last file became `latest` (`chmod_publishes_truncated_overwrite`).
3. A whole checkpoint whose marker or directory was renamed last was never pushed (`renamed_marker_is_ignored`, `copied_trainer_checkpoint_is_never_pushed`).
4. With a stream name of over 250 bytes, one copy blocked all later checkpoints (`long_stream_name_blocks_after_copy`).

## Cause

1. Each save restarted a wait of 30 s for any open file.
2. A marker that was older than every state file counted as copied, so its ctime was trusted.
3. Only the marker's mtime committed files.
4. `STREAM.late` was an invalid name.

## Fix

1. `watch` waits only for a file that was written after the save, and not for one in an appended format that existed before it.
2. The marker's ctime counts only if the timestamps of its directory or of the state files rule out a recursive change.
3. The same rule accepts a renamed marker. A renamed directory commits the files that were created in sequence after its marker, with gaps of up to 5 s.
4. A digest replaces the end of the name.

## Cost

An appended file is archived as it is at the time of the push. If `chmod -R` follows a rename before `watch` has pushed the checkpoint, that waits for a `touch` of its
marker: see [the open cases](watch-rename-without-evidence.md).

## Test

`tests/system/test_watch_rules.py`, from `test_chmod_does_not_finish_an_overwrite_that_crashed_in_its_last_file` to `test_stream_name_of_maximum_length_has_a_late_stream`.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.
