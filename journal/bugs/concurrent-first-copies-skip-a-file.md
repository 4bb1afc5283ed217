# A mirror became complete without a released file

Found by a sweep of simulator seeds (119002428), and traced from the event log.

**How it showed.** After `obt archive promote`, the store lacked a push that every node had released before that mirror was attached.

**Cause.** One gateway stalled in the mirror's first copy, just before it wrote a batch's intent. Another took over, failed to expose that batch's file, and still wrote its
commit, as a backup does. The first resumed, and took the commit as proof that the file was copied or deleted. It discarded its own copy, had no error, and marked the mirror complete.

**Fix.** A first copy that finds another gateway's commit checks that the mirror has the file. Otherwise it fails, unless it then reads the file's deletion, and the next copy adds the file.

**Test.** `MirrorCopyTest.ReportsAFileWhoseCommitAConcurrentFailedCopyHasWritten`. The seed's history failed before the fix and passed after it, but needs one exact timing.
