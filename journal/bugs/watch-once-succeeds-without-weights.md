# `watch --once --framework` exited with 0 although whole weights were not archived

Found by the `clients` tester, a model.

**How it showed.** The status was 0 after `dcp.save(use_collectives=False)`, a DCP save into the watched directory itself, DeepSpeed's `save_latest=False`, and
`torch.save()` of `model_final.pt` beside a checkpoint. No message named the last.

**Cause.** Only the names that `save_pretrained()` writes counted as weights, and other tensor files were named only in subdirectories.

**Fix.** These give status 5: `*model_states.pt`, a `.distcp` file beside `__0.metadata`, and in the watched directory itself, one beside `.metadata` or a `.pt`, `.pth` or `.safetensors`
file with `model` in its name. Of the other tensor files in the watched directory, one is named. None of them is pushed.

**Cost.** `--once` also exits with 5 during DeepSpeed's first save, before the tracker exists, and while the directory holds a base model with such a name, unless that is a link.

**Open.** Weights with another name, such as `final.pt` or `final/model.pt`, give status 0, because the name does not distinguish them from data. So does a save with `save_latest=False` after one that wrote the tracker,
which resembles a save that has not reached its tracker. `watch` names both.

**Test.** `tests/system/test_watch_omissions.py`. `test_weights_with_any_name_give_status_5` and `test_later_save_that_leaves_the_tracker_unchanged_gives_status_5` are expected to fail.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.
