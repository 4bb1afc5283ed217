# A remedy said to delete the only copy of a published file

Found by a sweep of simulator seeds, and traced by the `seeds` tester, a model.

**How it showed.** With every record and receipt lost, the next push waited for its path, with the reason "move or delete it" (seeds 7042761,
7117397).

**Cause.** Only receipts were evidence of lost records.

**Fix.** An empty log beside stored files is `store_rolled_back`. For any occupied path, the reason says to move the file, or to keep it and run `obt
archive accept`, which reserves its number.

**Cost.** One listing at each read of an empty log. Files that are put below `objects/NODE` before that node's first record need `obt archive accept`.

**Test.** The histories `stored_file_without_any_record*`, and `test_file_without_a_record_keeps_its_sequence_number`.
