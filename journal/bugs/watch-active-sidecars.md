# A job's other files stopped `watch`, or were archived truncated

Found by the `connectors` tester, a model.

## How it showed

1. A table that gained lines during the upload failed every attempt (`growing_csv`, `growing_output`).
2. An open `metrics.db`, or a `sample.jpeg` after each marker, stopped the pushes with status 0 (`open_database`, `rewritten_image`).
3. A JSON file that was begun before the marker was archived truncated, for good (`slow_sidecar`).
4. A private cache, or a link to the project, kept a final model from being pushed (`private_cache`, `link_to_project`).

## Cause

1. The upload rejected any change of any file. The earlier fix had only removed the wait.
2. Both counted as state files.
3. Only files that were written after the save were awaited, and nothing recorded that one was unfinished.
4. The search for a model's subdirectories threw on any that it could not read.

## Fix

1. `watch` uploads a snapshot of the files that are not state. `obt push` stays strict.
2. Databases and more media types are sidecars. A file of an unknown type is an addition if the directory's record shows that it followed an earlier marker too; if it is open, the status is 5.
3. Incomplete JSON is awaited, and any open file of a numbered directory (narrowed in watch-commit-regressions.md). If the 30 s expire, the push is recorded as incomplete, and repeated once the file is finished.
4. In a run's directory such an entry is left out and named.

## Cost

Up to 256 MiB of memory during an upload, and a second read of the checkpoint if a log exceeds that. A larger database that keeps changing still fails each attempt, with a message.
A database that is the job's state no longer makes a checkpoint wait.

## Test

`tests/system/test_watch_sidecars.py`, and `VolatileUploadTest`.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.
