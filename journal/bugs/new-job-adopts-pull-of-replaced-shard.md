# A new job adopted the pull of a replaced shard

**Found by** a model that tested training jobs.

**How it showed.** A job failed with "was replaced during the job", for a shard that was corrected before its launch.

**Cause.** It adopted the previous job's open pulls by name. Comparing their SHA-256 would not suffice, since the satellite may not know it yet.

**Fix.** Only the reader's own pull proves a replacement. An adopted one with another content is deleted and pulled again, which costs that shard once.

**Test.** `test_dataset_loaders.py`.
