# `verify --stream` of a mistyped stream succeeded

Found by a model that tested the clients.

**How it showed.** It exited with 0 and "0 verified".

**Cause.** Only a selector had to match a file.

**Fix.** `--stream` must match one too.

**Cost.** None.

**Test.** `test_verify_of_a_stream_without_files_fails` in `tests/system/test_get_destinations.py`.
