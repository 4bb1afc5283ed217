# A data set took its rank before the process group existed

**Found by** two models, which tested training jobs and field reports.

**How it showed.** Lightning's launcher sets no `RANK`. A data set that was created before `fit()` was rank 0 in every process: two satellites read the same
half, and two ranks on one satellite failed with "another reader uses stream".

**Cause.** The constructor read the rank, and took an absent `RANK` for 0 although `WORLD_SIZE` was 2.

**Fix.** Each iteration, save and load takes the rank anew, and an unknown one is an error. Pickling passes it on only if the process group exists, because
`ddp_spawn` pickles the data set before that. It costs nothing.

**Test.** `test_dataset_loaders.py`.
