# A plain loader repeated an epoch after a resume

**Found by** a model that tested training jobs.

**How it showed.** A job saved at an epoch's last, partial batch, and its next launch read that epoch again.

**Cause.** A `DataLoader` reads past the end before it yields that batch, so the position was in the next epoch, and `set_epoch(saved_epoch)` moved it back.

**Fix.** The state names the finished epoch. After a load, `set_epoch()` with that number gives an empty iteration. Leaving the position at the epoch's end
was my first idea, but a job that saves after its loop, and never calls `set_epoch()`, would then have had an empty epoch.

**Test.** `test_dataset_loaders.py`.
