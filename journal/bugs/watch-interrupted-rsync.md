# `watch` pushes an interrupted `rsync` that sent the marker first

What remains of a find of the `clients` tester, a model (watch-copies-exports-and-additions.md). Open.

**How it shows.** `rsync -a` sends `DONE` and `ema.pt`, is interrupted during `model.pt`, and removes its temporary file. The incomplete directory becomes `latest`.

**Cause.** The marker declares the directory finished. Only DCP's marker names the other files.

**Fix.** None. The files equal those of a whole copy of a smaller checkpoint. The directory's mtime does not decide either, because `rsync` or a later entry may set it. A refusal of every copied marker would stop
all jobs that copy their checkpoints in. Copy to a temporary name, and rename the directory.

**Test.** `test_interrupted_rsync_that_sent_the_marker_first_is_not_pushed` is expected to fail.

**Since then.** [The new `watch`](../watch.md#commits-replace-the-inference) withholds it if its siblings have a weights file that it lacks. Without a sibling, no watcher can tell.
