# A push overtook an older one that the ground still had

Recorded in the journal before the round. The `recovery` tester, a model, showed the first case on real processes:
`push_overtakes_after_loss_of_disk_and_keys`.

**How it showed.** A node lost its disk and its keys. Its older push was `failed` without a stream, and the successor was published. Also, a wiped
gateway ignored a silent station's earlier pass if it ran no survey within a day of the wipe.

**Cause.** The survey dropped a manifest that it could not verify, and then counted as complete. The gateway looked for `disk_replaced`, which lasts
24 hours, only during a survey.

**Fix.** A gateway lists a push whose manifest has an invalid signature, and no survey of its node ends until it is verified or abandoned. The gateway
looks for `disk_replaced` every hour.

The push itself stays `failed` until the earlier keys are restored. Trusting a key that the operator has replaced would let its thief publish files.

**Cost.** All new transfers of that node wait for the operator, because an unverified manifest proves no stream.

**Tests.** `test_file_signed_with_a_replaced_key_fails_with_that_reason`, and the history `silent_station_a_day_after_gateway_wipe`.
