# A gateway released a push whose file it had found in the store, before that file was durable

Found by a stored simulator history after a change of timing, and traced by a model.

**How it showed.** A gateway crashed just after it had renamed a file into place, then lost its disk, and the store lost records. After `archive accept`,
it found the file at its path, and all nodes released their copies. A power loss could then have undone the rename.

**Cause.** `has_object` compared the content, but nothing synced the directory.

**Fix.** It syncs the directories above an object that matches.

**Cost.** Four directory syncs for each such file, only in a recovery.

**Test.** The history `trimmed_lineage_excludes_first_chain`, with seed 7173979.
