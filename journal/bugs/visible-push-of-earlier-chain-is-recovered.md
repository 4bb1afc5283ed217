# A visible push was reported as `recovered`

A model noticed it in 2 of 600 timings of the history `expired_ordinal_with_undecided_chain`.

**How it showed.** A push's record expired and its gateway was rolled back, before its node had heard of the publication. The node had restarted, and
a later push of the stream was logged. The push then got a second file, in `recovered/`.

**Cause.** The gateway looked for the file of a passed push only within the cursor's chain, where indices give sequence numbers.

**Fix.** After a loss of records, it counts from the nearest predecessor with an outcome. The file must have the push's SHA-256, and no other outcome
may have that number.

**Cost.** One more comparison with the store for such a push.

**Test.** The history `expired_record_of_push_in_earlier_chain`.
