# A compaction dropped commits that the running node still acted on

Found by a model that read the code.

**How it showed.** Both parts of one frame were unreadable during a compaction. The new snapshot lacked that commit, even if the fault ended afterwards. The node listed `quarantined_files`,
but its next start found no sign of a loss, so it would delete a submitted payload without a record instead of quarantining it.

**Cause.** A compaction treated a new loss like one that start-up had found.

**Fix.** A compaction fails unless it reads every commit, apart from the first after a start that has lost commits.

**Cost.** After a lasting fault the node lists `disk_error`, and its logs grow until a restart, which loses those commits. That is the [open issue](unreadable-log-prevents-start.md) of an unreadable file.

**Tests.** `UnreadableCommitTest`.
