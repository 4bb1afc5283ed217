# The rules for stale files lost saves and pushed mixtures

Found by the `saves` tester, a model. The fixes of watch-sidecar-of-another-save.md and watch-copies-exports-and-additions.md caused the first four.

| How it showed | Cause | Fix |
|---|---|---|
| After an identical rewrite of a stale sidecar, a later tensor file was neither pushed nor named, or went to `STREAM.late`. | The record of a copy hid that of the checkpoint's own push, with its position and its stale files. | No record is added. A note records the identical rewrite. |
| A whole save waited for a file that the job wrote only once, and an overwrite destroyed it. | One write after a marker counted as evidence of a rewrite after each. | `watch` waits only for a file that was stale in the previous save too. |
| A job that began each save with `ema.pt`, from its second save on, had every save pushed as a mixture too. | A file that had been pushed as an addition was stale even if it was nearer to the next save. | The nearer save decides for these files too. |
| Each scan added a record after a sidecar was moved in. | Two pushes of one save had the same key for their stale files. | The key includes the digests of the sidecars. |
| After `watch` had missed a save, `latest` kept the previous `ema.pt`. | Only a file that followed the previous push was stale. | If the job's files followed that push's marker, one that is over 30 s older than the save is stale too. |
| `--once` exited with 0 after it had left out the rewrite of a job's tensor file. | Any rewrite in a recorded save counted as an unfinished overwrite. | If only the job's files were rewritten, the status is 5. |

## Cost

- The first save in which a file is stale is pushed twice. The first version, which `watch` names, is `latest` meanwhile.
- The state file has one more note for each stale file of each save.
- A job's tensor file that first appears at the start of the second save still passes for an addition to the first, once.

## Test

In `test_watch_sidecars.py`, the three tests from `test_sidecar_that_has_followed_only_one_save_is_not_awaited` on. In `test_watch_layouts.py`, the four from
`test_tensor_file_that_begins_each_save_from_the_second_is_not_stale` on.
