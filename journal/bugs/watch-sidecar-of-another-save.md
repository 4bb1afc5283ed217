# Open: `watch` can archive a database or text file of another save

Found by the `saves` tester, a model.

## How it showed

1. An overwrite crashed after its first file, `replay.db`. `latest` had that database and the previous weights (`database_state`).
2. The job rewrote `progress.json` during the upload, and the archive kept the previous content (`stale_sidecar`).

## Cause

Neither is a state file. A `replay.db` that is written after the marker leaves the same files and times as a `metrics.db` that gained a row, and a late `progress.json` the same as a status file
that the job rewrites during training.

## Fix

1. None is possible. `test_open_database_stops_no_push` requires a push in a history that differs only in the database's name, and in its writer being alive, which ends with the job.
   Treating databases as state was tried, and pushed nothing beside a metrics database (watch-active-sidecars.md). `watch` names the file.
2. The time of the old content decides. A file that followed the previous marker within 30 s, and is nearer to it than to this save, is stale. A running watcher waits up to 15 s for its rewrite, if the file was stale in the previous save too.
   If the stale content was pushed, a rewrite within 30 s causes a second push. A status file, or the first file of each save, is written shortly before the state files, and causes neither.

   One case remains: the file is written shortly before the state files, and again after the push. Its times equal those of an overwrite that began with that file and crashed, where a second push would make a mixture `latest`.

To avoid both, write the database after the weights, and every file of a save before its marker.

## Cost

A push is up to 15 s later, and later checkpoints wait with it. A checkpoint crosses the link twice if its stale file is rewritten after the push: the first time that it is stale, with `--once`, or after the timeout.

## Test

In `test_watch_sidecars.py`, from `test_database_that_is_newer_than_the_marker_is_reported` on. `test_overwrite_that_crashed_after_its_database_is_not_pushed` and
`test_sidecar_of_the_previous_save_is_replaced_once_it_is_rewritten` show what remains, and are expected to fail.

**Since then.** [The new `watch`](../watch.md#commits-replace-the-inference) never pushes a name without a step, and the tests above are deleted. No watcher can tell a numbered name that was overwritten unseen.
