# `tree --follow` exited when a reader removed a link

Found by a model that tested the commands.

**How it showed.** It failed with "No such file or directory", and later shards got no link.

**Cause.** It read the links of a listing that had changed.

**Fix.** It skips a vanished link, and repeats an update during which a directory has vanished.

**Cost.** None.

**Test.** `test_tree_follower_survives_a_reader_that_removes_links_and_directories` in `tests/system/test_get_destinations.py`. It races, so it may
miss the bug, but cannot fail without it.
