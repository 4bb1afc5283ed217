# A closed standard stream aborted a command or swallowed its output

Found by a model that tested the commands.

**How it showed.** `push --wait 2>&-` died of SIGABRT, and `get X - >&-` exited with 0.

**Cause.** The program's own files got the descriptors 1 and 2, and printing an error could throw.

**Fix.** `main` reserves the three descriptors, and exits with 1 if it cannot print an error.

**Cost.** None.

**Test.** `test_unusable_standard_streams_give_an_exit_status` in `tests/system/test_get_destinations.py`.
