# One gateway listed a visible pull as refused

**How it showed.** A restore lost a pull's outcome, a wiped gateway read its ticket, and a second restore lost the ticket too. That gateway then refused the pull as overtaken,
although its node and the other gateway listed it as visible. 11 of 60 seeds of the history failed.

**Cause.** A gateway logged a known outcome again only when it read the pull's ticket, and the node does not repeat an outcome that it has released.

**Fix.** A gateway that reads the archive's refusal of a pull that it lists as visible logs that outcome, which overrides the refusal.

**Test.** `refusal_of_pull_that_another_gateway_lists_as_visible.history`.
