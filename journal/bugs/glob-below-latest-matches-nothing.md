# A pattern below `latest` matched nothing

Found by a model that tested reports from the field.

**How it showed.** `latest/*.safetensors` was empty, although each such path could be opened.

**Cause.** Paths may omit `NAME` and `RANK`, but listings had only the full paths.

**Fix.** `glob()` tries the full paths, then those without `NAME`, then those without `RANK`. Listing all spellings at once was rejected, because a
recursive download would fetch each file twice.

**Cost.** A pattern without matches takes up to three traversals.

**Test.** `test_every_spelling_of_a_path_matches_patterns_and_downloads` in `tests/python/test_filesystem.py`. `test_abstract_tests_of_fsspec` runs
fsspec's own tests of `get()` on four spellings; its other suites write.
