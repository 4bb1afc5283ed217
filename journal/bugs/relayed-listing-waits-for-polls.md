# A relayed listing ran for 1.5 s of every 20 s

Found by a model that tested the relays. The first file of 3,000 took over 80 s; it now takes 6 s.

**Cause.** A node asked for a relayed pass only if its ledger had entries.

**Fix.** A prefix is an entry, and a listing for `obt shards` counts too.

**Cost.** None.

**Test.** `test_listing_keeps_a_relayed_contact_open`.
