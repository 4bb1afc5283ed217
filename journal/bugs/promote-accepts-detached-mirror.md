# `promote` accepted a detached mirror while the primary was unreadable

Found by a model that tested the manual's caveats.

**How it showed.** It exited with 0, and the promoted store lacked a released push and an acknowledged put.

**Cause.** An unreadable primary counted as attached. The manual called that impossible to tell, although the gateways knew.

**Fix.** Gateways announce the attachment to the stations. Without the primary, `promote` needs the agreement of all gateways or of all stations, or `--force`.
The first version announced it only after a probe, so a gateway that was lost in its first second left no witness.

Still open, from a model that tested the stores: stations that were cut off before the detachment agree too. They cannot tell that from the gateways' loss, so the only sound rule lets them veto but
never agree. Every promotion after the loss of the gateways would then need `--force`, which also overrides the veto. That was not built.

**Cost.** With the whole ground segment down, a promotion needs `--force`.

**Test.** `test_mirror_trust.py::test_mirror_that_missed_its_detachment_is_not_promoted_without_the_primary`.
