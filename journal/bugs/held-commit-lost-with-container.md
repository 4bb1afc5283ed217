# A kill of the whole container lost a DCP checkpoint that was held

Found by a model that read the journal and the manual's caveats.

**How it showed.** Between `dcp.save()` and the next optimizer step, the entry had neither synced data nor a record.

**Cause.** `obt commit --hold` waited for the decision before it made anything durable.

**Fix.** It first syncs the data, and writes the record `held`, which applies if its process ends. A separate name keeps `--keep-latest` from counting an entry
that may yet be cancelled. Release 0.5.0 reports such an entry as interrupted, as before.

**Cost.** One more synced record, outside the training loop.

**Test.** `test_unconfirmed_commit_follows_its_option` in `tests/system/test_outbox.py`.
