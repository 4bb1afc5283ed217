# A gateway that heard no other resolved `latest` to an old file

Found by the `s3` tester, a model, at the start of the round.

**How it showed.** With its ground links cut, a gateway omitted new files, and `rm .../latest` deleted an old one
(`isolated_gateway_serves_old_latest`).

**Cause.** A gateway read a node's log only after a notice, or while it had pending transfers.

**Fix.** With several gateways, a request for files tests whether each selected log has a further commit, and if so waits until the catalog has it.
After 10 s, `latest` is refused and a listing has a warning. `latest` also waits for the gateway's own outcomes to be committed.

**Cost.** With several gateways, one store request for each selected orbital node in each `ls`, `get`, `rm` or `prune` by path.

**Test.** `test_gateway_without_links_finds_the_latest_file_in_the_store`.
