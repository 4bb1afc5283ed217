# A gateway listed a visible pull without a SHA-256

A model saw it once with the `record` tester's checker. That record is lost, and 26 further runs did not repeat it. The cause below was found by reading, and
gives the same symptom in the simulator.

**Cause.** A gateway that only mirrored a pull ended it on the other gateway's notice, with the mirrored status. That status can predate the content, and the
log's record was then ignored. Also, a gateway added the content to an outcome when it queued it, possibly before it had read the log.

**Fix.** On such a notice the gateway reads the log first, and uses the notice only if the log lacks the outcome. An outcome gets its content when it is appended.

**Cost.** A gateway without access to the store lists such a pull as pending until it has access again.

**Test.** `SimulatedPullCommandTest.GatewayThatOnlyMirroredAPullListsItsDigest`.
