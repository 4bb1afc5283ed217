# The mirror deleted a step before it had the next

Found by a model that tried the manual's caveats, after a reviewing model had predicted it. The job had moved. After a promotion `obt.restore()` returned `None`.

**Cause.** A deletion awaited only the logs of the deleted files' satellites.

**Fix.** It also awaits those of its successors, and hashes them in the mirror. If they were replaced meanwhile, it awaits their replacements.

**Cost.** One read of the mirror for each deletion.

**Tests.** `test_mirror_keeps_a_step_until_it_has_the_next_from_other_satellites`.
