# A pull was wrongly said to be in the inbox, or lost

Found by the `recovery` tester, a model, at the start of the round: `wait_succeeds_for_lost_pull`, `lost_pulls_stay_visible_after_new_pulls` and
`pull_stays_lost_after_disk_is_mounted_again`.

**How it showed.** `wait` and a repeated keyed `pull` exited with 0 for a file that was lost with its disk. Lost pulls kept their paths if 64 newer
ones finished first. Pulls stayed `lost_with_disk` after the disk was mounted again.

**Cause.** The client and the key looked only at the state. The search for lost pulls waited for silent stations, and then began at the log's end and
stopped at the first page without a loss. No record reversed a loss.

**Fix.** `wait` exits with 5 for `lost_with_disk`, and a keyed ground request pulls the file again. The search starts at the node's first report, from
the log's end at that time, and is repeated once its history is known. It also asks for the pulls that are listed as lost, and logs those that are
back.

**Cost.** Up to two searches for each boot of a node. Pull log records have a new field, which gateways of 0.3.0 ignore.

**Tests.** `test_lost_pull_fails_wait_is_requested_again_and_returns_with_its_disk` and `test_lost_pulls_are_found_while_a_station_is_silent`.
