# Default prefetch limits filled the inbox

**Found by** a model that tested training jobs.

**How it showed.** Four data sets took a quarter of the storage each, of the three quarters that pulls may use. The validation set waited forever.

**Fix.** A process's data sets get 1/4, 1/12, 1/24 and so on, which add up to less than half. A share grows to one shard for each reader. Equal shares would
need the number of data sets in advance, and a changed limit needs new pulls.

**Cost.** A job's second data set prefetches a third as much as before. Explicit limits, and separate jobs, can still fill the inbox together.

**Test.** `test_dataset_loaders.py`.
