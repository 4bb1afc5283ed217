# `push` failed if another hard link to a source file was deleted

Found by the `clients` tester, a model. For directories it was a regression of [the fix for torn files](push-torn-mapped-file.md).

**How it showed.** Checkpoints shared frozen weights through hard links, and rotation deleted an old one during a push. The push failed with "changed while it was read".

**Cause.** Every change of a ctime counted as a write, but `link()`, `unlink()` and `chmod()` change it too.

**Fix.** Another inode, size or mtime, or the deletion of the file, still fails the push. If only the ctime differs, the source is read again, and its last byte is sent only if both CRC-64 agree.
That holds for single files too.

**Cost.** The client computes a CRC-64 of every source that has a size, because the need for a second read shows only at the end of the first.

**Test.** `HardLinkUploadTest`.
