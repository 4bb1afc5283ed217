# `--keep-latest` refused new checkpoints during an outage

Found by the `jobs` tester, a model.

**How it showed.** Stale pushes that were sent blind had filled the disk, and the job took the rest (`keep_latest_refuses_after_blind_passes`).

**Cause.** The fix in keep-latest-abandons-too-much.md abandoned them only when a push was accepted, which needs room first.

**Fix.** An upload that lacks room first abandons the blind pushes that accepted ones have already superseded. The newest accepted pushes, and the
oldest blind one, stay.

**Cost.** Those pushes are abandoned even if the upload then fails.

**Test.** `test_pushes_that_were_sent_blind_do_not_block_a_full_disk`.
