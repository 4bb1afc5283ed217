# A rotation no longer waited for a node of 0.5.0 without a document

**Found by** a model that tested the fixes for changes of the fleet.

**How it showed.** A station behind a NAT missed the fleet's first rotation, and was locked out until its upgrade. No release had this fault.

**Cause.** The wait and its assertion were deleted on the wrong guess that they served only 0.4.0.

**Fix.** Each step waits for a node that has not reported, for one of 0.5.0 without a document, and for every station of 0.5.0.

**Cost.** That wait.

**Test.** `ActivationWaitsForANodeThatCouldNotCatchUp`.
