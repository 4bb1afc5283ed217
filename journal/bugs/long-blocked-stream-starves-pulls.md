# A long stream that waited stopped the pulls of other streams

Found by the `core` tester, a model.

**How it showed.** Behind a stream of 1,100 pulls that waited for inbox space or for a foreign file, a pull of another stream got no byte on an idle uplink.

**Cause.** The node considered only its first 1,024 pulls in send order, whether or not they could use the uplink.

**Fix.** A stream ends at its first pull that does not fit. Pulls that need no data count only towards a limit of their own stream.

**Cost.** Each update visits up to 1,024 complete pulls of every stream.

**Test.** `SimulatedPullCommandTest.LongStreamThatWaitsForStorageDelaysNoOtherStream`.
