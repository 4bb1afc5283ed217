# Trainer read half of a data set

**Found by** two models, which tested training jobs and field reports.

**How it showed.** With two ranks, a Trainer job never trained on the odd shards, and exited with 0.

**Cause.** Accelerate divides an `IterableDataset` itself: by default rank 0 reads everything and sends the batches, and otherwise each rank reads everything
and discards the others' samples. The data set had already limited each rank to its shards.

**Fix.** Under Accelerate's loaders the data set is whole, and with dispatched batches the other ranks pull nothing. Accelerate also reads ahead, so
`state_dict()` now fails there, and names the two ways that work.

| Way to notice Accelerate | Result |
|---|---|
| Its call of `set_epoch()` | A user's wrapper does not pass it on. |
| A hook on `prepare_data_loader()` | It needs the launcher, which a data set does not. |
| The call stack, at `iter()` and when it is pickled for a spawned worker | Chosen. A forked worker inherits the stack. It depends on three class names, which the test runs. |

A model that tested this fix read the data set in a prefetching thread, whose stack has no loader. The main thread's stack now counts too. That misjudges a
data set which an unrelated thread begins to read while the main thread is inside Accelerate's loader.

**Cost.** One walk of the stack for each iteration. Without dispatch, each rank pulls every shard.

**Test.** `test_dataset_loaders.py`.
