# A directory from another program's tar archive was no base of a pull

Found by the `stores` tester, a model, during the round: `foreign_tar_pull_gets_no_delta`.

**How it showed.** Each restore of a series travelled whole and uncompressed.

**Cause.** Such a directory is read through its layout, which is stored under its key. The node keeps a base as hard links under another key, where it
had no layout and so counted as corrupt.

**Fix.** The node copies the layout before it creates the links. The copy is kept while either directory exists.

**Cost.** One small file and three syncs for each such base.

**Test.** `test_deleted_inbox_directory_stays_the_base_of_an_accepted_pull`.
