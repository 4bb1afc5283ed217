# The sequence gap of an abandoned pull preceded an earlier pull

Found by a run with power losses.

**How it showed.** Pull A is pending, a later pull B is abandoned, and the satellite restarts. A then got the number of B, and the gap came before it. The files were still in order.

**Cause.** An inbox ranked its pulls in the order in which they were added. After a restart, the log's abandonments are added first. A special case ranked such a pull again
when the inbox added it, but the inbox had closed B.

**Fix.** Pulls rank by the ticket numbers of their turns, which a stream's stored counter keeps ascending.

**Cost.** None.

**Test.** `InboxTest.AbandonedPullKeepsItsPositionAcrossARestart`.
