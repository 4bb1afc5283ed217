# Two kinds of valid names meant something else

Found by the `connectors` tester, a model.

**Symptom.** A push named `. ` or ` ..` blocked its stream on MinIO. In orbit, a selector could not name a stream called `inbox`, and `inbox` selected
every stream, also for `prune`.

**Cause.** MinIO trims Unicode whitespace from each component of a key before it rejects `.` and `..`. A selector's leading `inbox/` always counted as
the root.

**Fix.** A new push with such a name or stream is rejected, on any store, because a backup may be on MinIO. `inbox` and `inbox/SEQUENCE` name that
stream if the node has a pull in it.

**Cost.** Those names are no longer valid. A push that 0.3.0 accepted still blocks its stream until it is abandoned. Beside a stream called `inbox`,
one whose name is a number is selected without `inbox/`.

**Tests.** `tests/system/test_reserved_names.py`.

**A regression.** The `clients` tester, a model, showed that a token with prefixes could no longer select `inbox/`, because its query for that stream was
forbidden. For such a token the selector now means the root (`test_token_with_prefixes_selects_the_inbox_root`).
