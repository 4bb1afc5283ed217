# `tree` linked a replaced shard again

Found by a model that tested the commands.

**How it showed.** After a reader had freed the newer delivery of a name, that name got the older content.

**Cause.** The listing of files omits deleted ones.

**Fix.** `tree` also reads the stream's deliveries back to its oldest linked file, and links only the newest of each name.

**Cost.** At least one more listing for each update. The older file stays in the inbox until it is deleted.

**Test.** `test_tree_has_only_the_newest_delivery_of_each_name` in `tests/system/test_get_destinations.py`.
