# `watch` pushed Orbax's `metadata/` as a checkpoint

Found by the `clients` tester, a model.

**How it showed.** With `--framework orbax`, the run's `metadata/` directory was `latest` until the first step.

**Cause.** It can have the same commit marker as a step.

**Fix.** A directory named `metadata` that has Orbax's file `metadata` or `_ROOT_METADATA` is no checkpoint.

**Cost.** The run's metadata is not archived. `obt push` sends it.

**Test.** `test_root_metadata_of_orbax_is_no_checkpoint`, which imitates the layout.
