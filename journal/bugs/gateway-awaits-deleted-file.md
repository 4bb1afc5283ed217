# A gateway took custody of a deleted file

Found by sweeps of simulator seeds (77077189 on 4751058, and 1079003277 on e09912d3), and traced by a model.

**How it showed.** Both cases need a file that was missing after `obt archive accept`, and an orbital node that had not heard of its publication.

| Seed | History | Result |
|---|---|---|
| 77077189 | The file returned, and was deleted on another gateway within 5 s. Its manifest then arrived again. | A station listed the push as active for good. |
| 1079003277 | A wiped gateway logged the file as missing, before another one logged its lost deletion again. | The node sent the file again, and it was published. |

**Cause.** A deletion changes only the catalog's database. The status in memory still said that the file was missing, so the gateway accepted a copy.

**Fix.** For an entry of such a push, the gateway reads the database when the entry is created, and when a `file_missing` problem ends. If the file is deleted and
not missing, it releases every copy.

A [read of the file's state](../file-state.md) has since replaced that check.

**Cost.** One read of the database for each entry of a missing file, at those times. A copy that is published before the gateway reads the deletion still counts as a
[returned file](../../docs/backup.md#restore).

**Tests.** The histories `late_manifest_of_deleted_file` and `copy_of_deleted_file_after_restatement`, which failed 4 of 20 and 6 of 40 timings.
