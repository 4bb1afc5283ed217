# `push` fails if another hard link to a source file is created or deleted

Open. Found by the `clients` tester, a model. For directories it is a regression of [the fix for torn files](push-torn-mapped-file.md).

**How it shows.** Checkpoints share frozen weights through hard links, and rotation deletes an old one during a push. The push fails with "changed while it was read", and stores nothing.
A repeated push succeeds.

**Cause.** Every change of a ctime counts as a write, but `link()`, `unlink()` and `chmod()` change it too.

**Attempt.** A second read was to tell them apart. It [accepted a mixture of two versions](push-accepts-mixture-with-equal-mtime.md), and was undone.
For bytes that have not been read yet, a new link and a write with a restored mtime leave no certain difference. The link count does not decide it:
both can happen to one file, and a rotation that creates one link and deletes another leaves the count equal. So `push` refuses.

**Test.** `HardLinkUploadTest.KnownIssueFailsIfAnotherLinkIsDeleted` and `KnownIssueFailsIfAnotherLinkIsCreated`, both expected to fail.
