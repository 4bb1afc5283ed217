# The first fix of `watch` missed checkpoints that 0.3.0 pushed

Found by the `jobs` tester, a model, in this round's own fix.

## How it showed

| Find | Cause | Fix |
|---|---|---|
| A growing `mlflow.db` blocked every checkpoint; a tokenizer that was saved twice blocked a final model | Any file of an unknown type was state, and later checkpoints waited without limit. | A known framework's state is its tensor files. Later checkpoints wait for 15 s. |
| A private `run-1/cache` blocked every checkpoint | The digit of its parent made it look like a checkpoint. | Only its own name counts. |
| The service never pushed a renamed file of an unknown format | It could not take a lease. | The unit has `CAP_LEASE`. |
| The copy of a superseded or pruned push, an export with more files, and a restored earlier content were not pushed | Equal state files counted as archived. | A plain copy goes to `STREAM.late`. The other two are new checkpoints. |
| `chmod -R` made a crashed overwrite look finished | The marker's ctime counted as its time. | Only a copied or renamed marker's does. |
| A truncated `tokenizer.json` was archived | Only state files were checked for writers. | Other files are too, for 30 s. |
| Markers with set times no longer ordered a series | Such a marker was taken for a copied template. | Its time and then the step order the series. |
| After the upgrade, a plain copy became `latest` | Converted records had no checksum. | The conversion reads each checkpoint. |

## Cause

See the table. The first fix took every doubt for a reason to wait, although waiting loses checkpoints to rotation.

## Fix

See the table.

## Cost

A plain copy costs a transfer, as in 0.3.0. An orbital node does not know what the archive has pruned, so a `cp -a` copy of a pruned checkpoint is not pushed.

## Test

`tests/system/test_watch_rules.py`, from `test_copy_of_a_superseded_push_is_archived` on, and `test_packaging.py`. The nested private directory and the copy after an upgrade were
checked only with the tester's scripts.
