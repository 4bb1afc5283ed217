# A token with prefixes learned of other streams

Found by the `clients` and `guards` testers, models, at the start of the round (`prefix_token_sees_other_stream`, `prefix_token_sees_base_of_other_stream`,
`key_conflict_crosses_prefixes`).

## How it showed

An error named another stream's vanished file. `base_object` named another team's shard, and `payload_bytes` showed how similar it was. A key that another team had used
gave 409 with that transfer's id, so a token could also take the keys of `watch` or of ground requests.

## Cause

The list of streams, the choice of a pulled base and the lookup of keys all ignored the prefixes.

## Fix

The first two apply them, and `base_object` is omitted unless the token covers it. A restricted token's key is stored as `@STREAM/KEY`. Every request looks up both forms,
so keys from before the upgrade, and retries with another token, still find their transfer.

## Cost

A job's first push is a delta against a pull only if its token covers that pull's stream or object. A keyed request has up to two more lookups. A restricted token's ground
request is not recognized if it is repeated at a gateway that is not upgraded yet.

## Test

The last two tests of `tests/system/test_request_limits.py`, and `test_token_with_prefixes_neither_uses_nor_sees_another_streams_base`.
