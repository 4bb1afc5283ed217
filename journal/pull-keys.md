# One key is one request

## The problem

Four faults had one cause: what a key meant depended on where and when it was asked.

| Fault | It depended on |
|---|---|
| [A rename delivered a data set twice](bugs/keyed-ground-pull-after-rename.md) | The node's name, its length and the token's scope, because the command built `KEY/NAME/DIGEST` and the gateway parsed it |
| [A replacement got nothing, or everything twice](bugs/keyed-ground-pull-after-replacement-on-new-disk.md) | The age of the gateway's disk |
| A gateway that caught up with 141,000 pulls issued a second id | Whether the key was still among the 100,000 statuses in memory. The API thread had read the database before the log was applied. |
| [A repetition in orbit returned the old shard, or the new one](bugs/keyed-pull-in-orbit-skips-replaced-shard.md) | Whether the node was in a contact |

## The decision

The command sends the user's key. The gateway stores `to/ID/DIGEST/KEY`, where the digest of the shard's name is empty outside a data set, so that a key for another single shard is still an error.
`resolve_idempotency_key()` is the only lookup, for pushes too. It tries both token scopes, and the forms that earlier releases stored.

The lookup reads SQLite, so it cannot run on the loop, and its result can be outdated when the record is proposed.

| Option, on paper | Why not |
|---|---|
| Wait for the end of the log on the API thread, then look up | It only narrows the window, and the simulator has no API thread. |
| Look up inside the append, on its worker | A repetition would append an empty record, and so fail on a full store. |
| Repeat the lookup whenever the log has grown | A node that reports outcomes all the time would starve it. |
| Keep every key in memory | Memory would grow with the archive's age. |
| Rewrite the stored keys once | The log is write-once, and a hashed key cannot be recovered. |
| **Look up once on a worker, and again only if the log gets a key that was found unused** | Chosen. The append is conditional on the log's position, so nothing can come between. |

In orbit the node cannot read the store, so a key returns its first transfer, and `is_deleted` says whether the job has consumed its file. That removed `ShardCheck`, its deferred form and an exemption of the checker.

## What was missed at first

- An id in the key was not enough for a replacement. A gateway with a new disk gave it the former id's pending pulls, which one with its old disk did not, so the repetition doubled them.
  No gateway passes them on now. One that does not list them under the former id logs their refusal, so that they are not dropped silently.
- The gateway ignores only message types above its maximum. With the real binary of 0.4.0, the retired `ShardCheck` raised `message_rejected`. It is now skipped by name.
- Keys over 100 bytes looked like the only ones that 0.4.0 could have hashed. A node's name can have 128 bytes, so the bound is 62.

## Cost

A new key takes up to 16 lookups in the catalog instead of about 4, and 8 if it is short and its node was never renamed. A repeated restore now needs a readable store, as a repeated shard always did.
A satellite of 0.4.0 waits 3 s for each repeated pull in a contact, and then returns the first transfer with `awaits_shard_check`. It repeats the question twice a second in contacts until its upgrade,
and no longer gets a replaced shard that way.

## The command of 0.4.0 and a current gateway

That command still sends `KEY/NODE_NAME`, so one key delivered twice if both commands used it. A request does not name its client's release, and other clients of the API may use such suffixes themselves,
so they can be neither refused nor stripped. The lookup tries the key with and without the suffix. The old command hashes a key that would exceed 256 bytes; that one is not found if the new command came first.

## A catalog that was rebuilt

A model that tested the change found that "from the log" meant "from the catalog, which has applied the log". The log's position is in the journal, so a deleted or damaged
`catalog.sqlite` came back with only the journal's newest 100,000 statuses, and an older key delivered its shard again.

| Option | Verdict |
|---|---|
| Reset the follower to index 0 | It would apply old tickets to a live ledger, and could offer finished pulls again. |
| One record in the store for each key | A second write for each request, which the log's append does not cover, and a migration. |
| Read the log into the catalog before a node's first key is resolved | Chosen. A position in the database marks that, so it is lost together with the rows. While the journal still has every status, the mark needs no read. |

**Cost.** A gateway with more than 100,000 statuses reads a node's log once, after a rebuild or the upgrade, and holds its keyed pulls in memory meanwhile. If that takes more than 5 s, the waiting requests are rejected.
**Limits.** Old pulls without a key stay unlisted. An older copy of the database kept its mark; the mark now names the last gap between the database and the journal, so such a copy is completed too.
**Test.** `KeyOfAnOldPullSurvivesTheLossOfTheCatalog`.
