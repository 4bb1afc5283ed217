# An idempotency key returned another checkpoint, or skipped a corrected shard

Found by the `pulls` and `commands` testers, both models, at the start of the round: `restore_key_returns_other_checkpoint`, both
`keyed_pull_skips_replaced_shard`, `accepted_restore_reported_as_error` and `restore_of_latest_fails_during_rm`.

**How it showed.** A restore of checkpoint 2 under the key of checkpoint 1 exited with 0. A repeated ground request exited with 0 and left the old
shard in orbit. An accepted restore exited with 1. A restore of `latest` beside `rm` failed and blocked its stream.

**Cause.** Names were compared as text, up to their parent path, after the gateway had renamed the request to the file that it resolved. "Replaced"
was decided on a catalog that could be a minute old, and a pull whose outcome was logged without its content counted as unchanged.

**Fix.** A request keeps its name, so `latest` is resolved again if its claim fails. Restores are compared by node, stream, sequence number and file
name. The engine compares the shard's SHA-256 with the key's last pull after a read of the log that began after the request. An outcome is logged with
its content, and a visible pull of unknown content is requested again.

**Cost.** A keyed ground request reads the shard's record, and a repeated one also the end of the pull log.

**Tests.** In `tests/system/test_pull_contents.py`: `test_key_of_a_restore_stands_for_no_other_checkpoint`,
`test_every_spelling_of_a_compressible_restore_is_accepted`, `test_keyed_pull_compares_with_the_log_that_an_unreachable_gateway_wrote` and
`test_restore_of_latest_beside_its_deletion_never_fails`.
