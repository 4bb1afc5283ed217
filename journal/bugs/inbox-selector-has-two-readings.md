# `rm inbox/1/latest` deleted a file of another stream

A lead from a review by a model, reproduced with no fault.

**How it showed.** An orbital node had the streams `1` and `inbox`. `inbox/1/latest` and `inbox/1` selected the first file of the stream `inbox`, although the manual says that paths may start at `inbox/`.

**Cause.** `obt ls` prints `inbox/00000001/NAME` for a stream named `inbox`, so the command takes that reading if such a stream exists and the second component could be a sequence number. It could also be a stream's name.

**Fix.** If both streams exist, the command exits with 2 and prints a spelling for each. Choosing the reading that has a file was rejected: once the intended file is consumed, `rm` would take the other one.

**Cost.** One more request, only on a node with a stream named `inbox`.

**Test.** `test_selector_with_two_readings_is_rejected`.
