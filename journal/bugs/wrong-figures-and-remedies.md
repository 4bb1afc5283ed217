# Wrong figures and remedies on the dashboard

Found by the `status` tester, a model, at the start of the round.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A failed restore said "Put the same file again", which `put` refuses. `deadline_at_risk` had no remedy. | One text for all pulls | A remedy for each case | `test_failed_restore_and_late_transfer_have_remedies_that_apply` |
| A node that held 6 bytes was "full in 17 h". | The least-squares slope included pushes that had left. | It is limited by the net growth. | `FinishedPushesPredictNoFullStorage` |
| The dialog of a planned pass said "planned" after the pass. | Such a pass has no id to poll. | The page looks for its record. | `test_dialog_of_a_planned_pass_follows_it_when_it_begins` |
| The "Visible" tile counted deleted files. | Their transfers keep that state. | The overview has `deleted_count`. | `test_visible_tile_omits_deleted_files` |
| A station said "pull in stream failed". | It had the archive's reply, but not the request. | It takes the names from the reply. | `StationWithoutTheRequestNamesAPull` |

The fixes cost nothing.

The tester also saw one pass with a lost capacity of 0 B on the gateway and 30.4 MB in orbit. Each end measures by itself, and the station learns late
that data is waiting. 25 simulated histories showed at most 0 B against 152 kB, and a pull that waits for storage showed no difference. It is not reproduced.
