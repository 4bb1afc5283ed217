# A batch hid accepted items, or continued after a refusal

Found by the `guards` and `clients` testers, models, at the start of the round (`batch_conflict_hides_accepted_items`, `batch_continues_after_refusal`).

## How it showed

After a key conflict the response was 409 alone, while the items before and after it became visible. With a stalled store, every ground request was submitted and refused.

## Cause

Keys were checked after the last item, any exception discarded the replies, and only an item with a deadline was expected to be refused.

## Fix

Each key is checked before the next item is submitted, and an error lists the accepted transfers. The items share a flag that the first failure sets, after which neither
the handler nor the gateway's queue submits or refuses another. Waiting for each ground request would have cost one write to the store for each shard of a data set.

## Cost

A gateway waits for its store wherever the node or the stream changes within a batch. The `limits` tester, a model, measured 3 to 7.5 s for a batch of 300 pulls
that alternates between two streams, against 0.17 s in 0.3.0. Sorting a batch by node and stream avoids those waits.

## Test

`test_batch_ends_at_a_key_conflict_and_lists_what_it_accepted` and `test_batch_ends_at_a_refused_ground_request`.
