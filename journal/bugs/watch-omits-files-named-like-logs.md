# A final model lacked files whose names resemble logs

Found by the `clients` tester, a model.

**How it showed.** `latest` lacked `ema.e10.safetensors`, `vocab.o200k_base.tiktoken` or `ontology.txt`. No message named them, and `--once` exited with 0.

**Cause.** The pattern for a batch scheduler's `job.o12345` accepted any suffix, and `*log*.txt` any word that contains `log`.

**Fix.** A scheduler's output must end with a digit, and must not have a tensor extension. A final model omits a `.txt` file only if `log` or `logs` is a whole word of its name, and names it.

**Cost.** A final model includes a log such as `trainlog.txt`.

**Test.** `test_final_model_has_files_whose_names_resemble_logs` in `tests/system/test_watch_omissions.py`.
