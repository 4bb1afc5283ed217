# A replacement whose name differed in letter case started its streams at 1

Found by the `operator` tester, a model, with no fault. Release 0.3.0 has it too.

**How it showed.** `SAT-01` replaced `sat-01`. Its pushes got numbers that the streams had used, so `latest` was the old satellite's file, and `prune --keep 1` deleted the new ones.

**Cause.** The catalog ignores letter case, but the two names have separate logs. A log took its numbers only from the logs that had had its node's id.

**Fix.** Before a log first decides for a node, it also takes the sequence numbers of the logs whose names differ only in letter case.

**Cost.** One more listing of `records/` before a node's first push under a name.

**Test.** `test_name_in_another_letter_case_continues_the_sequence_numbers`.

**Still wrong after that fix.** The `releases` tester, a model, showed that a replacement which has already pushed under 0.3.0 keeps its low numbers after the upgrade. Renumbering cannot help, because its earlier files share numbers with the other node's. So each spelling now has its
own streams for `ls`, `latest`, `prune` and pulls, as after any other rename. A spelling that has no log still selects the current node. The catalog's index keeps `COLLATE NOCASE`, and its rows are filtered:
converting it would rewrite every row at start-up, which must work on a full disk. The test is `NameInAnotherLetterCaseHasItsOwnStreams`.
