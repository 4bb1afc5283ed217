# A pull did not resume after its source was repaired

Found by the `pulls` tester, a model, at the start of the round: `restore_stalls_after_file_is_copied_back`, `station_spreads_damaged_ranges` and
`put_again_does_not_resume_pull`.

**How it showed.** The operator followed the remedy of `data_lost`, and the pull stayed `failed`, or was resent without end. A new restore of the
repaired file did not finish either.

**Cause.** The gateway derives a visible file's hash chain while it reads, so damaged bytes left with consistent states, and it kept those states. A
node that discarded ranges did not tell the station, which copied them into other pulls. A shard that was put again could get another encoding, which
did not repair the payload that the pull named.

**Fix.** The gateway discards the reader after a failed read. When a range fails verification twice, the node drops the payload and puts a nonce into
its demands. A station that can reach a gateway then drops that payload in every pull. For an unreadable shard, the gateway offers the shard's current
payload if the file's SHA-256 is the same, and the node puts that into its request.

**Cost.** Such a pull starts again from its first byte. A gateway rereads a damaged visible file for up to a fifth of the time, until it is repaired
or the pull is abandoned.

**Tests.** `test_restore_of_a_damaged_file_resumes_after_the_file_is_copied_back` and
`test_pull_of_a_damaged_shard_resumes_after_a_put_with_another_encoding`.
