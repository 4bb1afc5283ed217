# A file overtook its predecessor

Found by the `commands` and `seeds` testers, both models, at the start of the round: `ground_request_overtakes_listed_pull`, and the seeds 7139717,
7173979 and 7172379.

**How it showed.** A ground request got sequence number 1, and a pull that the gateway had listed for 8 s got 3. In the simulator, pulls changed
places after a wipe, and intact pushes were `recovered` after a loss of records.

**Cause.** Ground requests got tickets while the node's own requests had to wait. A request's predecessor was overwritten, by its ticket or when a
wiped node adopted it. A node trims decided chains from its lineage, and the gateway used `manifest.base` only if the lineage was empty.

**Fix.** A ground request waits for the ticket of every pull that the gateway lists in its stream, also of one that it only mirrors. A request keeps
`previous_request` and `boot_id` beside its ticket number, and the gateway takes a request's predecessors along. A node adopts no offer without a
ticket. The gateway prepends the chain of `manifest.base` to a lineage that lacks it.

Giving the listed pulls their tickets at once was rejected, because they would overtake those that a silent station holds.

**Cost.** After 3 s of such a wait, a ground request is not accepted (HTTP 503). It must be repeated after the node's next contact.

**Tests.** `GroundRequestFollowsAListedPullWithoutATicket` and `WaitingGroundRequestDelaysNoOtherStream`; the histories
`offer_without_ticket_after_orbital_wipe`, `ticket_overwrites_previous_request` and `trimmed_lineage_*`.
