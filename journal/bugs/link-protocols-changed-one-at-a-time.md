# Two applies moved every link of an absent satellite to plain-ltp

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** Each apply changed one link. The satellite had no contact afterwards, also after a restart.

**Cause.** The guard compared with the previous document, not with what the satellite runs.

**Fix.** The [guard of usable links](../catching-up.md#changes-that-no-introduction-repairs) refuses the second apply.

**Cost.** It waits for the satellite's restart and report.

**Test.** `LastLinkChangesOnlyAfterTheSatelliteUsesAnother`, and `test_last_link_changes_to_plain_ltp_only_after_the_restart_for_another`.
