# Spilled chunks of a final transfer stayed for up to an hour

Found by sweeps of simulator seeds (61011063 and 61024895), and traced by a model.

**How it showed.** A gateway spilled a push while the other was cut off, and was then destroyed. Its chunks outlasted the publication.

**Cause.** A gateway listed `spill/` only when a contact between gateways changed, and every hour. Chunks that a restore had returned waited too,
because the return of a missing file is no outcome.

**Fix.** While a gateway is silent, each outcome starts a listing within a minute. So does a listing that finds chunks of a pending transfer,
and a new epoch.

**Cost.** At most one more listing a minute while a gateway is silent or chunks exist.

**Test.** The histories `gateway_spills_while_its_peer_is_cut_off` and `restored_chunks_of_returned_file`.
