# An admitted pull waited for a less urgent one, and was late

Found by the `fleet` tester, a model (`admitted_pull_waits_for_decoding_space`). It was a regression of [sharing the decoding space](decoding-space-of-admitted-pulls.md).

**How it showed.** A disk held two files, but only one of their compressed payloads. A pull of priority 9 was `on_track`, got no data until a pull of priority 0 was
visible, and was late. Its reasons named the uplink.

**Cause.** A pull that has begun keeps its decoding space, whatever its rank. Neither admission nor the status knew of that pause.

**Fix.** Such a pull is `waiting_for_node_storage`, so it is `infeasible`, or refused if it asks for that. It keeps its reservation, and goes next. The first fix also refused distant
deadlines, as the `space` tester, a model, showed. A pull now stays admitted if the waits for both ETAs together end before its deadline.

**Cost.** That sum can refuse a deadline that would be met, most of all before a distant pass. 0.3.0 began both pulls at once, and could fill the disk.

**Test.** `test_admission_counts_the_decoding_space_of_a_begun_pull`.

**Second fix.** The `deletions` tester, a model, showed that the sum counts the gap before a later pass twice. The schedule need not know of the pause: the other pull's ETA already
covers the bytes of both, which take the same time in either order. The paused pull ends at that ETA plus its own processing time. That omits the uplink's idle time while the other is
decoded, so a pull that just fits a pass can slip into the next one. Test: `test_pull_that_fits_the_next_pass_is_on_track`.
