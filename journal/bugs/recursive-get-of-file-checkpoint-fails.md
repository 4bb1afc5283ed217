# A recursive `get()` of a checkpoint of one file failed

Found by a model that tested reports from the field.

**How it showed.** fsspec raised `FileExistsError`.

**Cause.** `latest` of such a checkpoint opens as the file, and lists as its directory. Both are in use, so neither can go.

**Fix.** A recursive `get()` treats it as its listing does, unless the source is that path without a trailing slash. It also raises if one shard's
name is below another's, instead of omitting it.

**Cost.** None.

**Test.** `test_every_spelling_of_a_path_matches_patterns_and_downloads` in `tests/python/test_filesystem.py`.
