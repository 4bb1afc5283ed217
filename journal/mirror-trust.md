# What a gateway checks before it trusts a store

Release 0.5.0 trusted a remembered role, a cursor and a path. Testers lost confirmed data through each of them.

| Question | Options | Choice and reason |
|---|---|---|
| When the primary's role is read | Every few seconds, as a lease; after each write | Both. The read after the write needs no clock. It is one absent key, and is skipped with a mirror, whose own role is then read. |
| What follows an outage of the mirror | A scrub; `copy_archive()` without its cursor; a pass of its own | A pass of its own, `MirrorRepairer`. A scrub reads every byte after a brief outage. `copy_archive()` keeps every file's name in memory, and would upload the backlog a second time beside its owner. The pass shares each log's lock with the ordinary copies, and checks records, lengths and payload keys. It does not find damage that keeps a length, nor the loss of a file whose commit has expired. |
| Who remembers that a pass is due | A record; nobody | Nobody: each start runs one. |
| What tells a copy from its source | A random id; a heartbeat in both stores; the inode; the logs | The last two. A snapshot copies an id. A heartbeat costs two writes every few seconds, and fails a restore that has lost nothing. The inode shows a copy of the files, and the logs show any snapshot that is behind. |
| What stops a gateway on a former store | A comparison among gateways; a receipt | A receipt of the new log `logs/moves`. Stations store it, also those of 0.5.0, and no rule has to decide which of two stores is the newer. |
| Who knows of a detachment without the primary | Nobody; gateways; also stations | Also stations, because gateways are often lost with their store. They keep it in memory, so a restarted station is no witness instead of an outdated one. |
| What `accept` does to a mirror that is ahead | Detach it; refuse | Refuse. Only `detach --force` gives it up, so releases never wait for a mirror that can no longer follow. |

## The simulator

Histories with a mirror now keep their restores, expiries and damage of the primary. They add restored, damaged and reattached mirrors, and gateways that are paused and decommissioned
meanwhile. Groups were already drawn across satellites. If `accept` is refused, or after a restore, the operator promotes or replaces the mirror. A promotion must keep each push that was
released with that mirror, whatever the primary has lost.

Most first failures were the checker's: it took a file that an earlier restore had lost, or a deleted one whose commit had expired, for one that was never mirrored. Three were the product's, and
have entries in bugs/. Consumers that take files are still left out, because such a file waits for `prune --vanished`, which the simulated operator does not run.

Two directed seeds, of about 1,400, still fail:

| Seed and `--faults` | Violation | What is known |
|---|---|---|
| 57, `damaged_record,damaged_mirror,early_promotion,prune,pause` | `stream_order` | `accept` follows a promotion before the unmirrored pushes are published again. They then count as lost files, and two return to their former paths 2 ms apart, the later one first. |
| 87, `reattachment,store_restore,lost_primary` | A gateway keeps 200 kB | After three restores and a promotion, a gateway keeps its part of a lost file of which no whole copy remains. Partly traced. |
