# One decision gives up a checkpoint

**Problem.** Seven deleters each had a rule of their own for "a newer one exists". Testers broke all seven with successors that were refused, damaged, partial, uncopied, deleted or of another run.

**Decision.** `Succession` (format/manifest/succession.h) answers one question: does this location hold a checkpoint that is whole, intact and provably later than that file? Each deleter adds the files that it has accepted, and
supplies the check for "intact". How many files a rule keeps stays the deleter's business.

| Deleter | Its view | Intact means |
|---|---|---|
| `prune`, retention | The catalog | Hashed just now |
| Backup, mirror | The successors that the deletion record names, and later commits | Written by this copy, or hashed in the destination and repaired from the source |
| Outbox | Committed entries that are not blocked | Sealed by this process, or its CRC was read again |
| `push --keep-latest` | The push that is being accepted | Just ingested |
| Shard `prune` | The names below the prefix | Each kept payload was read. Shards have neither runs nor ranks, so this one needs no `Succession`. |

## The record names what it depends on

A copy that continues from a cursor knows neither the label of a deleted file nor whether a rule or a user deleted it. So a deletion record now has `replaced_files`, `successors` and `removed_members`.

| Option for a copy that lacks a successor | Verdict |
|---|---|
| Hold the record back | Right while a file merely failed to copy, because a restore then lists the old step. For a deleted successor it would block every later deletion for ever. |
| Apply the record, and keep the file | Chosen for that case. A backup's cursor remembers the file until a later checkpoint arrives. A mirror keeps it until `obt rm ID`. |
| Keep the newest file of every stream | Rejected: `rm` and `--keep 0` could never free a backup. |

## Which run continues which

An empty lineage used to mean "every older run". Counting all such runs separately would keep `--keep` steps for each restart of any job that passes none. So a run without a lineage continues the runs that it has
followed in one satellite's stream, with no lower attempt: that is the order which plain files already trust. A launch without a run id is identified by its satellite and attempt.

A deletion needs proof that a run continues another, but `latest` needs proof that it does not: lineages are truncated at 128 bytes, and an error for each unnamed run would stop ordinary jobs. A job has one ancestor for each attempt,
so a run has diverged if the newest run's ancestry reaches back to its attempt without it, or if an unrelated run has the same attempt. Attempt 0 without a lineage is exempt, because such a job may pass no attempts.

## Costs

- Each deletion by a rule reads the newest checkpoint once in the primary and once in the mirror. Before, `--keep 2` or a mirror saved that read, and [retention.md](retention.md) has its measurements. The gateway that copies a deletion
  does the mirror's read, eight files at a time, and later deletions wait for it.
- A backup reads a successor again only if an earlier copy wrote it.
- A full mirror no longer drops its last checkpoint for a rule. It needs room for two, like the primary, or an `rm`.
- `groups/G/latest` reads all undeleted steps of the group from the catalog, instead of one.

**Tests.** `SuccessionTest`, and tests/system/test_proven_successors.py, which crosses the deleters with the faults.
