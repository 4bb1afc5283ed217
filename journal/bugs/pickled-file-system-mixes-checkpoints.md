# A pickled `obt://` file system mixed two checkpoints

Found by a model that tested reports from the field.

**How it showed.** A spawned worker read a member of a newer checkpoint than its parent.

**Cause.** fsspec pickles only the constructor's arguments, so the copy resolved `latest` again.

**Fix.** The pickle includes what has been resolved.

**Cost.** None.

**Test.** `test_latest_never_mixes_two_checkpoints` in `tests/python/test_filesystem.py`.
