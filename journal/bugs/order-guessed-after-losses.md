# Order was guessed after several losses

Found by the simulator before the round: seeds 2354763, 2330944 and 7535473. A model traced them.

**How it showed.** `abandon --predecessors` abandoned a later pull of a new disk. A pull overtook another after two restores of the store. An intact
push was `recovered` after records had expired.

**Cause.** Two disks' first requests were ordered by id, that is by the clock, before the node had reported. Renumbering used the first ticket that a
gateway had seen, although a second restore brought back an earlier one. A cursor in a chain without a link took the head's ordinal, and so passed
chains that were known to be later.

**Fix.** Competing requests wait until the node has said which ones it knows. Renumbering uses each pull's lowest ticket. Such a cursor takes the
highest ordinal that no chain has.

**Cost.** Competing requests get their tickets in the node's next contact.

**Tests.** The histories `competing_requests_of_two_disks`, `pull_log_returns_after_renumbering` and `lost_ordinal_before_restarted_chain`. They
failed 6, 20 and 19 of 40 timings, and now pass 100.
