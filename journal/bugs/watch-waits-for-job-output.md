# A growing job log held back the final model

Found by the `exports` tester, a model. The fix in watch-omits-files-named-like-logs.md caused it.

**How it showed.** While a job appended to `train.o12345.pbsserver` in the run's directory, `--once` pushed no final model and exited with 5.

**Cause.** A scheduler's output had to end with a digit, so this log was a member of the model.

**Not fixed.** A rule that allowed any suffix after a job number of five digits was undone. The `models` tester, a model, showed that it silently omitted files such as `model.e10000.onnx_data`,
which is worse. Such a log is a member of the final model, which waits while it grows.

**Tests.** `test_final_model_omits_job_output_with_a_server_name` is expected to fail. `test_final_model_keeps_files_with_a_long_epoch_number` guards the other case.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.
