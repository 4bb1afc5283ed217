# Open: `watch` does not push a `cp -a` copy of a checkpoint that the archive has deleted

The remainder of a find of the `jobs` tester, a model (`copy_of_unarchived_push_is_dropped`).

## How it showed

After `rm` or `prune` of a checkpoint, `watch` says that its copy is already pushed.

## Cause

A copy that keeps its times is by design no new checkpoint, and an orbital node does not learn of deletions in the archive.

## Fix

None is possible within the promise that such a copy is not pushed. Take two histories: in one, `rm` runs after the node's last contact, and in the other it does not. The node's files and
messages are equal, and the first needs a push that the second forbids.

| Option | Why it was rejected, on paper |
|---|---|
| Push every such copy to `STREAM.late` | Each `best` checkpoint crosses the link twice, and the promise is broken for all users. |
| Only if the original was visible before the copy was made | The same for every later copy or snapshot, and the node learns of visibility a contact late. |
| Report deletions to orbit | It needs a new message, misses the history above, and makes a node undo an operator's `prune` for each copy that it holds. |

The answer is now true in both histories: `watch` says that it cannot know whether the archive has deleted the original, and names `obt push`. A plain copy is pushed.

## Cost

None.

## Test

`test_copy_with_the_times_of_a_deleted_checkpoint_is_archived`, which is expected to fail.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.
