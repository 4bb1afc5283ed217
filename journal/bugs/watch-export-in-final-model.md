# `watch` took any export below a run's directory for part of the final model

Found by the `clients` tester, a model. The fix that gave a final model its subdirectories (watch-incomplete-checkpoints.md) caused the first three.

| How it showed | Fix |
|---|---|
| A crashed export in `merged/` kept the whole final model "not finished", with status 0. | The subdirectory is left out and named. Its weights give status 5. |
| One of an export's three shards became part of `latest`. | The same, until the shards have their index. |
| A dangling link or a FIFO in such a directory failed each push, and held back later checkpoints. | The subdirectory is left out and named. |
| An export below a final model that was no longer the newest push was not pushed, with status 0. | Each run names it, and `--once` exits with 5. |

**Cause.** Every subdirectory with weights or a `*config.json` was a member, and the scan does not report the weights of members.

**Cost.** Each scan reads the headers of the files in those subdirectories. If a sharded export follows the save at once, the final model may be pushed without it and then with it.

**Open.** An incomplete export still blocks the final model if the run's directory has no weights of its own, or `save_pretrained()` rewrote them after `training_args.bin`.
The files then equal those of a save that stopped in one of its own subdirectories. `watch` names the truncated file; delete the export.

**Test.** `tests/system/test_watch_omissions.py`. `test_crashed_export_does_not_block_rewritten_weights` is expected to fail.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.
