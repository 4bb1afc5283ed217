# Lightning's resumes skipped a batch, or failed on two ranks

**Found by** two models, which tested training jobs and field reports.

| How it showed | Cause | Fix |
|---|---|---|
| A resumed job never trained on one batch. | Lightning fetches one batch ahead from a loader without a length. | While its fetcher holds a batch, the position is the one before that batch. |
| The first validation lacked the sanity check's batches. | `iter()` continued an abandoned iteration. | It restarts the epoch, unless a position was just loaded. |
| Rank 1 could not load any checkpoint. | Lightning stores only rank 0's loader state. | When Lightning collects it, the ranks gather their states. |

A length would stop the prefetching, but the number of samples is unknown before the shards arrive. With `repeat=True`, `iter()` still continues: restarting
would make `limit_train_batches` read the same first batches forever. The gathering happens only for the loader's and the data module's state, which every
rank computes. In `on_save_checkpoint()` a job may ask on rank 0 alone, and a collective would hang it.

A model that tested this fix resumed from Lightning's default checkpoint, at an epoch's end, and got sample 0 again: Lightning saves the loader's state there,
but loads it only within an epoch. My test had saved only by steps. The loader now takes its state from the fit loop. With `estimated_stepping_batches`,
Lightning has fetched a batch before it restores anything, so that resume fails before its first step, and names the remedy.

**Cost.** One `all_gather_object` for each save. Two-rank checkpoints of 0.5.0 still lack rank 1's position.

**Test.** `test_dataset_loaders.py` resumes at every batch.
