# The remaining leads of the first testers

The `fleet`, `custody`, `recovery`, `guards` and `status` testers, models, had no time for these at the start of the round.

## Fixed here

| How it showed | Cause | Fix and cost | Test |
|---|---|---|---|
| After a key change, `message_rejected` blamed a station. | It had kept a posted envelope with the old key. | Such an envelope is only counted. A live one still raises the problem. | `PostedEnvelopeWithAnotherKeyIsCountedButIsNoProblem` |
| `advise` said that the plan ends first. | It looked 256 passes ahead. | It doubles that number until the push fits, and then compares fewer times. | `HasAnEtaForAPushThatNeedsHundredsOfPasses` |
| With a damaged `node_id`, a node accepted another's directory, or refused its own. | The id had one copy. | A second file, `node_id.copy` | `test_damaged_node_id_does_not_change_the_owner_of_a_data_directory` |
| Pushing a file again did not clear `data_lost`, although the remedy said so. | Without the manifest, nothing shows that it is the same file. | The remedy names only `abandon`. | `PushWithoutAManifestCanOnlyBeAbandoned` |

## Covered by other fixes

These were compared with the code and its tests, not run again.

| Lead | Now |
|---|---|
| A truncated `public_keys` | [Fixed](revoked-credentials-return.md) |
| A `plain-ltp` link that SIGHUP adds | [Refused with its reason](added-node-is-cut-off.md) |
| A plan's signature omits its contacts; a rejected plan is not offered again | [Fixed](plan-signature-covers-only-version.md). The node keeps it for its next reload, and new signatures cause a new offer. |
| A rollback or a duplicate in a rolling rename | [Fixed](rename-loses-log-state.md) |
| `tars/SHA256` is hashed instead of the directory | [Fixed](foreign-tar-replaces-its-directory.md). It supplies only the headers. |
| A vanished staged file fails its transfer; the fingerprint omits executable bits | [Fixed](staged-bytes-not-read-back.md) |
| A station's capacity falls below its pins | `test_files_pass_through_a_station_whose_pins_exceed_its_lowered_limit` |
| A truncated `catalog.sqlite-wal`; collectors trust a damaged catalog | A short read or a wrong page checksum [rebuilds the catalog](catalog-damage-selects-files.md). |
| A damaged shard `chain` is backed up | The copy computes it from the payload (`test_shard_backup.py`). |
| Two spills are reported as two copies | [Fixed](two-spills-are-one-copy.md) |
| The token file and the state directory of `watch` | [Fixed](watch-service-publishes-keys.md) |
| Rows that an import skips or misreads | [Fixed](import-misreads-rows.md) |
| A token with prefixes takes others' keys | [Fixed](prefix-token-learns-of-other-streams.md) |

## Not changed

- **A station's old disk replaces a plan** that was loaded after the whole ground had lost its versions. The gateway sees a higher version that the store lacks. It sees
  the same after another gateway's later load during a store outage, which must win. So it lists `plan_missing`, and a load ends that
  (`test_higher_version_on_an_old_station_disk_is_reported_and_a_load_replaces_it`).
- **Two links on each of 30 levels** give 2^30 entries. A push follows links, so that is the directory's content. Only the user's own client expands it.
- **Two ends show different lost capacities for one pass.** [That was not reproduced](wrong-figures-and-remedies.md). Each end uses its own plan and what it knows to be waiting,
  as the manual now says.
- The other leads name no fault, only configurations that were not tested: a real power loss, a quota on S3, and the input sweep with TLS or S3.
