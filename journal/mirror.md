# The mirror

A release or an acknowledgment waits until a second store has what it confirms. Code: `archive/mirror/` (blocking, per
store) and `roles/gateway/mirror/` (scheduling, problems). `archive/backup/` does the copying for both the mirror and
`obt archive copy`: `follow_logs()` for batches, `copy_shard_names()` for puts, and `copy_archive()` for a first copy.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| What waits | Visibility; only releases and replies | Releases. A dead mirror then costs station space, and consumers keep getting files until a gateway is full. |
| Where the bytes come from | Write each verified part to both stores; read the primary again | Read again. See the limits below. |
| The cursor | A record for each log; the end of the mirror's log | The log's end. It costs no write, and cannot disagree with the data. A gateway compares the last record in both stores when it finds an end that it did not write. |
| The fence | A seal at the end of every log; one role record | One record. A gateway reads it after its writes, and `promote` surveys the logs after writing it. One of the two sees the other. Seals need one write a log and miss logs that do not exist yet. |
| Who decides that confirmations wait | The cluster file; the primary's role record | The record. A gateway with a stale file then blocks releases, and cannot silently confirm with one copy. Detaching is a command. |
| When a first copy is complete | After a delay; after every gateway's acknowledgment | Acknowledgments. A paused gateway can release without the mirror at any later time. |
| Pushes that the mirror lacks | Restate them as missing, as `accept` does; forget them; mark them missing in the catalog alone | The last. A restatement moves the stream's cursor past them, so successors would overtake them. Forgetting would repeat their events. |
| Bases and spilled ranges | Mirror them; not | Not. They double the traffic of checkpoints, and both can be made or sent again. |
| New record kinds | Copy unknown keys; copy named ones | Named ones. `custody/`, `packs/`, `log_nodes/` and `pull_snapshots/` must not or need not be copied. Records of existing logs are copied as bytes, so new fields need no code. A new log needs a line in `MirrorDriver::follow_receipts()`, and a record that names other keys one in `list_pull_references()`. |

## Limits and measurements

docs/benchmarks.md has the table, from one run at a load average of 120 on 32 cores.

- **Bytes.** The minimum is one write to each store. Reading again adds one read of the primary, in its own region:
  3 transfers of each byte through the gateway's network interface instead of 2, beside the one from the station.
- **Delay.** Writing to both would hide the copy behind the pass. Reading again delays the release by the file's size
  over the copy rate, so a large push is usually released one pass later than without a mirror. The first design had one
  SHA-256 stream and four parts in flight. Its 230 MB/s were mostly the load of the machine. A file is now copied as the up to eight
  slices whose SHA-256 states its manifest has, by the code of `obt verify`. The table has MB/s for 1 GiB on tmpfs, from `mirror_costs.py --copy-rate`,
  alternately, with builds at `-O1` on 20 shared cores.

  | Load average | Directories: one stream | Slices | MinIO: one stream | Slices |
  |---|---|---|---|---|
  | 45 | 681, 660, 668 | 1463, 1294, 1053 | 534, 731, 681 | 850, 850, 620 |
  | 100, with 1000 MiB | 633, 640, 547, 665 | 904, 832, 782, 973 | 391, 353, 431, 402 | 415, 377, 392, 399 |

  So MinIO's gain is within the noise here. A GB costs the gateway 3.2 CPU s and the two servers 4.3. A distant mirror, where eight uploads should beat four, was not measured.
  A server-side copy needs both buckets in one service, and verifies no SHA-256, so a damaged file would be mirrored and then released.
  Files are copied in parallel, four large ones for each gateway.
- **Why not both at once.** Staging resumes after a restart, retries single parts, and can be a hard link or a
  server-side copy. Each would need a second state, a slow mirror would hold the parts' memory and so delay visibility,
  and catching up needs the read path anyway. It is the next step if the release of large files must be faster.
- **Requests.** A lone small push costs 13 requests to the mirror and 4 more to the primary. The minimum is 3 (object,
  commit, fence). The rest is the staged upload with its intent, which lets a promoted store finish an interrupted batch,
  and the probes for the log's end. Those of the log and the fence are shared by a batch.
- **Idle.** 0.6 requests a second to the mirror and 0.4 more to the primary, whatever the fleet's size: both roles every
  5 s, and the end of one log every 10 s.

## What the simulator and the tests found

- The role was cached by its record's number. An emptied and reattached store had the same number, so a gateway marked
  the new mirror as detached. The record's content is now compared, which also replaced a listing by two reads.
- An exposure whose rename had succeeded before an error was found present, and committed without a sync. The next pass
  of a first copy, or of a backup, trusted such a file too.
- After `accept`, a gateway that is not the owner drops its part of a lost file. After a promotion that part can be a
  custody copy for which a station has evicted its own, so it is kept.
- A shard's checkpoint record is no cache: a pull fails without it.
- A notice that a file is missing could overtake the outcome of its second publication.
- A former primary's put wrote its shard to the promoted store before it met the fence. The role is now read first too.
- A push that is missing in the catalog alone has no decision in its stream. If it was abandoned, or no copy was left,
  its successors waited forever: the abandonment of a lost file is only a deletion record. The owner now logs an
  abandonment in order, and restates a push whose satellite has heard its outcome. `abandon --lost` takes only logged losses.
  The first attempt read `is_deleted` from the catalog's memory, which never has it for a push.
- `archive format` beside a restored primary made the newer, complete mirror incomplete. It now compares the logs first.

## Wrong answers of the first design

| Symptom | Cause | Fix, and what was rejected |
|---|---|---|
| `promote` accepted a replaced mirror | Only the cluster file had the mirror's location, and the operator had just edited it. | Each role record has the other store's location and profile, so `format` and `detach` reach the former mirror. Refusing `format` until a `detach` changes nothing: that `detach` reads the edited file too. |
| The same after a move or a restore | A copy had no role, so it confirmed alone. | A copy gets its source's role, within the limits under "Restore drills". A gateway whose store predates the attachment detaches the mirror of its cluster file, unless that store is rolled back. |
| The same if the mirror was unreachable | Nothing could write to it. | `promote` reads the primary for at most 5 s, and refuses if it has continued alone. If neither store could ever reach the other, no record can tell a detachment from the primary's loss. A lease cannot either. |
| An unmirrored push was `failed` | It shared `is_missing` with lost files, and three places guessed which it was; one read the whole log. | Its reason code says so, and its reported state is `queued`. The owner creates a ledger entry, so the usual search for copies can fail it. |
| A restore was refused as naming no push (seed 103000099) | The catalog's silence counted as proof while the log was closed. | `is_unknown_push()` first looks for the log's reopening. That also covers `accept`. |
| A false `newest_file_vanished` (seed 99000068) | The gateway's disk was full, so only its memory had the amendment, and the check read the database. | It reads the memory too, and pauses until the catalog is compared with a new epoch. |
| `rm` of an unmirrored push made it `abandoned` on the gateway and `visible` in orbit | It was deleted as a lost file. | `rm` refuses it like any queued push. After `abandon` the satellite still shows `visible` until the gateway's next query. Sending `abandoned` at once could disagree for good with a concurrent publication. |
| A deleted file stayed in the next mirror | It was published again during its deletion, and then removed without a record. | That removal appends a record with the key. |
| A former primary's `rm` failed, but deleted the file in the promoted store | A job skipped its first read of the role for a second after the last one. | Deletions always read it first. |
| `rm` hung on a gateway that was not the owner | Only the owner copies a log, so only it saw the error. | A failing gateway says so each second, and the waiting one then tries the copy itself. Trying after a timeout would send every large file twice. A failure record in the primary fails when that is full too. |
| No deletion freed a full mirror | Deletions wait for the pushes that lack the space. | On `kStorageExhausted` the deleted files go before their records. Their successors are unreleased, so they keep their other copies. |

## Restore drills

Giving a copy its source's mirror was wrong: a copy cannot tell a move from a drill, in which its source keeps running. With real
processes, a backup restored to a third store did this to the production mirror:

| The drill's cluster file | Command | Effect |
|---|---|---|
| Names that mirror | `rm`, `put`, `accept` | The mirror lost the file, or got the shard or the epoch. Production listed no problem, and the mirror stayed complete. |
| Names none, or another | `detach`, `format` | The role record led to the mirror, which was detached. Production stopped releasing. |

A copy still gets the role, so it confirms nothing alone by accident; a plain revert would let `promote` accept an outdated mirror
again. But its gateways do not open the mirror, and its commands do not follow the record. `format` attaches anew, so a move costs one
incremental copy. It refuses, and `detach` leaves the mirror unchanged, while the primary that the mirror names is another store and
still attached. A snapshot has no mark, so gateways also compare their `store` with the one that the mirror names. They ignore the
endpoint, which may differ between sites. A snapshot with the same `store` on another machine thus still passes for the primary.

## Not done

- An unmirrored push of which no copy remains becomes `failed` only on its satellite's owner, which lists `file_missing` for the fleet.
- A restore of a group's rank does not wait for closed logs. Its members can be in any log, and one silent satellite would block every first launch.
- `archive copy` keeps its own planning of deletions for a full or damaged destination (`file_copy.cpp`). A mirror needs
  none, because it stops at the first file that it cannot copy, and a backup must continue.
