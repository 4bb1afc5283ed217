# Open: `watch` can archive a database or text file of another save

Found by the `saves` tester, a model.

## How it showed

1. An overwrite crashed after its first file, `replay.db`. `latest` had that database and the previous weights (`database_state`).
2. The job rewrote `progress.json` during the upload, and the archive kept the previous content (`stale_sidecar`).

## Cause

Neither is a state file. A `replay.db` that is written after the marker leaves the same files and times as a `metrics.db` that gained a row, and a late `progress.json` the same as a status file
that the job rewrites during training.

## Fix

None. The earlier code treated the database as state and restarted the upload for any change, and then pushed nothing beside a metrics database or an active status file (watch-active-sidecars.md).
A second push for a rewritten sidecar was rejected on paper: it sends each checkpoint of such a job twice. `watch` names the file in both cases. To avoid them, write the database after the weights,
and every file of a save before its marker.

## Cost

None.

## Test

`test_database_that_is_newer_than_the_marker_is_reported`. `test_overwrite_that_crashed_after_its_database_is_not_pushed` and
`test_sidecar_of_the_previous_save_is_replaced_once_it_is_rewritten` are expected to fail. The latter rewrites the file after the upload, which forces the order.
