# With one path for each rank, only rank 0 was archived

Found by a model that tested the Python package.

**How it showed.** Two ranks of one satellite passed `step-10-rank0.pt` and `step-10-rank1.pt` to `obt.checkpoint()`. Both later restored rank 0's file.

**Cause.** The ranks compared only the relative names of what they had written.

**Fix.** They compare inodes too, and the save fails with the remedy. Archiving both below their parent would make `restore()` return a directory to a job that
expects its file, which fails only at the resume.

**Cost.** None.

**Test.** `test_part_of_a_checkpoint_is_never_committed` in `tests/python/test_frameworks.py`.
