# 409 responses failed commands and aborted uploads

Found by the `s3` tester, a model, at the start of the round (`conflict_response_is_not_retried`, `takeover_aborts_slow_completion`, and a lead).

**Symptoms.** One `ConditionalRequestConflict` on the creation of a record made `put` and `rm` exit with 1. Two gateways that completed one slow
upload got that conflict, aborted each other's completion and uploaded the file again, without end. A completion that failed with
`EntityTooSmall` or `InvalidPartOrder` was repeated for ever, and its open intent blocked every stream of the node.

**Cause.** The client did not retry a 409, and the store took it for a final rejection of the upload. It knew only some of the final rejections.

**Fix.** The client retries conflicts like other transient errors. A completion is repeated for as long as the other one may take, 60 s plus 1 s
for 10 parts, and only then is the upload aborted. The two other codes start the upload again.

**Cost.** If a server answers every later completion of an upload with 409, that file waits for this timeout instead of being uploaded again at once.

**Tests.** `test_creation_of_a_record_is_repeated_after_a_conflict`, `test_conflict_does_not_abort_an_upload` and
`test_upload_that_cannot_be_completed_is_repeated` in `tests/system/test_s3_responses.py`.
