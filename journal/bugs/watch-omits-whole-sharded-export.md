# A final model lacked a whole export with `-of-` in a file name

Found by the `exports` tester, a model. The fix in watch-export-in-final-model.md caused it.

**How it showed.** A split GGUF model or TensorFlow's `model.ckpt.data-00000-of-00001` was called incomplete and was not archived, with status 0.
So was a single shard, or a model beside `model_outputs-00000-of-00001.parquet`, with status 5. The index in `exports/fp16/` let one of three shards in `exports/int8/` be published.

**Cause.** Any `*model*-of-*` file made a subdirectory incomplete, unless an index was anywhere below it. Only some names of omitted weights gave status 5.

**Fix.** Only `.safetensors`, `.bin` and `.gguf` shards count, in each directory that has no index. They are incomplete if there are fewer than their names declare,
or if there are several with the names of `save_pretrained()`, which writes an index last. Any tensor file of an incomplete subdirectory gives status 5.

**Cost.** One incomplete export in `exports/` leaves out all of `exports/`, with status 5.

**Open.** Shards without `model` in their names, or of another format such as TensorFlow's, are not counted, so a partial export of them becomes part of the final model.
The `models` tester, a model, showed that a whole variant in the same directory hides a partial one too, and that a whole export whose index is in the shards' parent directory is omitted, with status 5.
A sharded subdirectory that is saved slowly after `training_args.bin` resembles a crashed export, so the model is pushed without it, and again with it.

**Test.** In `tests/system/test_watch_omissions.py`: `test_final_model_has_a_whole_sharded_export`, `test_index_does_not_apply_to_shards_of_another_directory`
and `test_incomplete_sharded_export_gives_status_5`, whose cases `other_name` and `two_variants` are expected to fail.
So is `test_final_model_waits_for_a_subdirectory_that_follows_its_marker`.

**Closed.** [Commits replace the inference](../watch.md#commits-replace-the-inference): these rules and their tests are deleted, and `watch` names what it cannot prove.
