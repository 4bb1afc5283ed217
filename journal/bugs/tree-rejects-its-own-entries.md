# `tree` rejected its own entries

Found by a model that tested the commands.

**How it showed.** A second run failed if the cluster file's path had a symbolic link, or if a shard had the name of an emptied directory.

**Cause.** It compared two spellings of a path, and never removed directories.

**Fix.** It compares canonical paths, and removes an empty directory where it needs the name.

**Cost.** None.

**Test.** `test_tree_has_only_the_newest_delivery_of_each_name` in `tests/system/test_get_destinations.py`.
