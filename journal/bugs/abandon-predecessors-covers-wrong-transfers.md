# `abandon --predecessors` covered the wrong transfers

Found by the `commands` and `guards` testers, both models, at the start of the round: `abandon_predecessors_abandons_later_pulls`,
`abandon_predecessors_releases_other_streams`, `abandoned_pulls_are_published` and `abandon_predecessors_is_ignored`.

**How it showed.** The command abandoned later ground requests, ended the wait of other streams, let up to 14 of 600 abandoned pulls appear, or exited
with 0 and did nothing.

**Cause.** Later ground requests had [overtaken](file-overtakes-predecessor.md) the pull. The waiver of the wait was kept for the node. Abandonments
travel 64 at a time, and the first batch unblocked the stream. The node ignored the command for a closed entry.

**Fix.** The predecessors are the stream's earlier tickets and the request's own chain; a request that its node has lost has only the chain. The
waiver is kept for each stream. Each abandonment names the prefix that it belongs to, and the node abandons all of that at once. The command works for
a push whose own abandonment is pending. For an abandoned or refused transfer it is an error while the stream has pending transfers.

**Cost.** About 40 bytes for each such abandonment on the uplink. An orbital node of 0.3.0 ignores the prefix.

**Tests.** The four tests of predecessors in `tests/programs/lab/simulated_pull_command_test.cpp`.
