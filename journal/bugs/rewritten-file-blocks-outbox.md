# A rewritten small file blocked all later checkpoints

Found by a model that tested the Python package.

**How it showed.** A job wrote its evaluation into a saved `meta.json`, or `trainer.pt` into a reused `epoch-0`. Nothing was archived from then on.

**Cause.** The outbox linked every file, a numbered name disabled the copy of the job's own files, and a damaged entry blocked the queue.

**Fix.** `obt commit` copies files below 64 KiB, and below 4 MiB for the hooks, up to 64 MiB in all. The job's own files in a DCP directory are always copied.
An entry whose bytes are gone moves to `damaged/` once another follows, and the exit status is 5. Before the job opens a committed large file for writing, in
Python or with `torch.save()`, it gets its own copy. Another program that overwrites one in place still loses that one checkpoint: only a copy at every save
would prevent it, which takes half as long as a push.

**Cost.** Those copies.

**Test.** `tests/python/test_job_faults.py`, and `tests/system/test_outbox.py`.
