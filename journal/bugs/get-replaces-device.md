# `get --force` replaced a device or a pipe

Found by a model that tested the commands.

**How it showed.** A null device and a FIFO became regular files.

**Cause.** Everything but a directory counted as a file.

**Fix.** Every form of `get` refuses them, and links into `/proc` such as `/dev/stdout`. The error names `-` with a redirection.

**Cost.** None.

**Test.** `test_get_replaces_no_pipe` in `tests/system/test_get_destinations.py`.
