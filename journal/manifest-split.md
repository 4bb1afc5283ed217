# The split of Manifest, and one meaning for each term

**Problem.** `Manifest` had 38 encoded fields in one flat list, and only comments said which belonged to a push, a pull or an outcome.
"Shard", "chain", "claim" and "base" each had several meanings. No stored or signed byte could change.

**Options.** Neither rejected option was built.

| Option | Result |
|---|---|
| One type each for a push, a request and a reply | The ledger, the messages and the logs hold any of the three, so each would need a variant and conversions. |
| Member structs with their own `OBT_FIELDS` | A nested struct has another encoding, and signatures cover the encoding. |
| Member structs, and one flat `OBT_FIELDS` that names `order.position` and the like | Chosen. The order of the fields stays, and so do the bytes. |

The cost is that a new field of `PushOrder`, `PullRequest` or `TransferOutcome` must be appended to the list in `Manifest`.

**Names.** Earlier journal entries use the former ones.

| Before | After |
|---|---|
| `LinkShard`, `EncryptedShard`, `ShardRunner`, ... | `LinkSet`, `EncryptedLinkSet`, `LinkSetRunner`, ... |
| `ChainState`, `ChainStep`, `ChainVerifier` | `HashState`, `HashStep`, `HashChainVerifier` |
| `PassClaim`, `PassClaimant` | `PassBid`, `PassBidder` |
| `RestoreClaim`, the claim of a pulled base | `RestoreReference`, its reference |
| `Manifest::base` | `PushOrder::start_position` |

Terms that others have defined stay: LTP's reception claims, deflate's hash chains, the AWS credential chain, STK's chains and the base
delay of a queue estimator. So do stored keys, log events and error texts.
