# `push` accepted a directory that mixed two versions with equal mtimes

Found by the `uploads` tester, a model. It was a regression of [a fix for hard links](push-fails-for-hard-link.md). 0.3.0 has the bug too.

**How it showed.** During the push, `cp -p` overwrote a member that had not been read yet with content of equal size and mtime. The push exited with 0,
and the visible directory had one file of each version.

**Cause.** A changed ctime only caused a second read, and both reads saw the new bytes.

**Fix.** That change is undone: every change of a source's ctime fails the push.

**Cost.** Creating or deleting a hard link to a source file failed its push again, until [inotify told the two apart](push-fails-for-hard-link.md).

**Test.** `DirectoryUploadTest.FailsIfAnUnreadMemberIsOverwrittenWithEqualSizeAndTime`.
