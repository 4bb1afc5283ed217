# A growing job log held back the final model

Found by the `exports` tester, a model. The fix in watch-omits-files-named-like-logs.md caused it.

**How it showed.** While a job appended to `train.o12345.pbsserver` in the run's directory, `--once` pushed no final model and exited with 5.

**Cause.** A scheduler's output had to end with a digit, so this log was a member of the model.

**Fix.** Any suffix may follow a job number of at least five digits, except a tensor extension, `.json` and `.onnx`.

**Cost.** Another file with such a name, such as `ema.e10000.engine`, counts as a log, and a final model omits it without a message.

**Open.** With a shorter job number, as in `train.e123.pbsserver`, the name resembles that of a file of epoch 123. The log is then a member, and the model waits while it grows.

**Test.** `test_final_model_omits_job_output_with_a_server_name` in `tests/system/test_watch_omissions.py`. Its case with a short job number is expected to fail.
