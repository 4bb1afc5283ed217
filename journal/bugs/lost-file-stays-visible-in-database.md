# A gateway listed a lost file as `visible` for up to an hour

Found by a sweep of simulator seeds (1071010715), and traced by a model.

**How it showed.** After a restore, the log recorded that the store had lost a file. One gateway still listed it as `visible`, and not as `file_missing`.

**Cause.** The gateway had that status only in its database, as it has every status but the newest 100,000. The publisher amends only a status that is in
memory, and the database keeps its row unless a change is an amendment. The indexer does amend it, but runs hourly.

**Fix.** The record of a loss or of a recovered file starts the indexer, if the status is not in memory.

**Cost.** The gateway reads the logs' new records once more.

**Test.** The history `lost_file_only_in_database`. It failed only in its own timing.
