# `get` of a step replaced a file without `--force`

Found by a model that tested the commands.

**How it showed.** A file that appeared during the download was overwritten.

**Cause.** The final renames always replaced.

**Fix.** The destination is checked again after the download, and the renames are those of a single `get`.

**Cost.** None.

**Test.** `test_file_that_appears_during_the_download_of_a_step_stays` in `tests/system/test_get_destinations.py`.
