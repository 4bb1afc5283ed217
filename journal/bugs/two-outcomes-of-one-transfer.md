# Two nodes reported different outcomes of one transfer

Found by the `custody` and `recovery` testers, both models, at the start of the round: `abandoned_in_orbit_visible_in_archive` and
`abandoned_pull_is_visible_after_return`.

**How it showed.** A push was `abandoned` in orbit and `visible` in the archive. A pull of a decommissioned node that returned was `abandoned` on the
gateway and `visible` in orbit.

**Cause.** The node decided alone if it had never sent some range, although the archive can complete a push from another push of the same file. The
log decides for a decommissioned node, and nothing compared that with the node's own outcome.

**Fix.** The node leaves the decision to the archive if an equal push of the stream has left it completely. A node that is told of an abandonment
after it has published or refused the pull answers with its outcome, and the gateway logs a correction.

Keeping such a pull pending was rejected: a destroyed node never answers, so it could never be abandoned.

**Cost.** Such a push stays `queued` until the next contact. On the gateway, such a pull changes from `abandoned` to its true outcome.

**Tests.** `OutcomeOfAReturningNodeOverridesAnAbandonmentByTheLog` and
`test_archive_decides_the_abandonment_of_a_push_that_an_equal_push_can_complete`.
