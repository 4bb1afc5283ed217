# `latest` skipped a lost file, and its event changed

Found by the `operator` and `connectors` testers, models.

**How it showed.** After `obt archive accept`, `latest` gave an older file without a word. The event of the lost file's publication turned into
`failed`, and then `abandoned`.

**Cause.** `latest` considered only `visible` files, and an event showed the current state.

**Fix.** `latest` is an error until the newest file returns or is abandoned. The event stays `visible`, with `is_deleted`.

**Cost.** None.

**Test.** `test_missing_file_is_neither_skipped_by_latest_nor_changes_its_event`.
