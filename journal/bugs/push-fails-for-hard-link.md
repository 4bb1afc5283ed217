# `push` failed if another hard link to a source file was created or deleted

Found by the `clients` tester, a model. For directories it was a regression of [the fix for torn files](push-torn-mapped-file.md).

**How it showed.** Checkpoints share frozen weights through hard links, and rotation deletes an old one during a push. The push failed with "changed while it was read", and stored nothing.

**Cause.** Every change of a ctime counted as a write, but `link()`, `unlink()` and `chmod()` change it too.

**Failed attempt.** A second read was to tell them apart. It [accepted a mixture of two versions](push-accepts-mixture-with-equal-mtime.md), and was undone.
For bytes that have not been read yet, a new link and a write with a restored mtime leave no difference in `stat`. The link count does not decide it:
a rotation that creates one link and deletes another leaves it equal.

**Fix.** The kernel does tell them apart while they happen. `WriteDetector` watches each source inode with inotify from the listing on. A new ctime is excused if the size and
mtime are equal, there was no `IN_MODIFY` or `IN_CLOSE_WRITE`, and no lease probe finds a writer; the last two cover mappings. On a network file system, and beyond
inotify's limits, a new ctime still fails the push.

**Cost.** Closing an inotify instance took 8 ms, so a thread reuses its instance, and the watches are removed before the node's reply is awaited. A push of 1 kB then took
35.2 and 37.0 ms, against 33.2 and 35.4 ms in 0.4.0 (medians of 30, alternating, on a loaded machine).

**Tests.** `HardLinkUploadTest`, and `DirectoryUploadTest.FailsIfAnUnreadMemberIsOverwrittenWithEqualSizeAndTime`.
