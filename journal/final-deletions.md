# A deletion is what the log says, and nothing else destroys content

## Problem

Two mechanisms decided about content from something other than an admin's choice.

1. After `archive accept`, a gateway logged again each deletion that only its catalog knew (a restatement). The operator could still copy the file
   back, so a restatement could be revoked, and a lost revocation had to be restated too. That produced three regressions in a row
   ([1](bugs/restated-deletion-reads-as-abandonment.md), [2](bugs/restated-deletion-hides-returned-file.md), [3](bugs/stale-gateway-revokes-deletion.md)), and left
   three expected failures: a backup with a restatement and its file cannot be told from an operator's copy.
2. `prune --vanished` wrote an ordinary deletion record, with keys. The next backup applied it, and removed the last copy of exactly the files that the store had lost.
   Reproduced with two pushes, a backup, the removal of their directory, `prune --vanished` and a backup: both files were gone.

## Options

| For a lost deletion record | Result |
|---|---|
| Restate and revoke | About 150 lines, a poll of 256 paths every 5 s for good, and the bugs above. The outcome depends on which gateway's disk survived. |
| Restate, and never revoke | It was the first version. A file that is copied back after `accept` stays hidden, and a cache authorizes the release of a satellite's last copy. |
| **Forget it** | The file is `failed` with `object_missing`, like any other that the store lacks, and `rm` or `abandon` settles it. A gateway with a new disk always behaved so. |

The cost of forgetting: after a restore, each file that was both published and deleted since the backup needs a command, also where a gateway's disk survived. If its satellite has not heard of the
publication, the file is published again. Neither destroys anything. The simulator's check "a deleted file exists again" now excuses damage to the deletion log after that deletion.

| For `prune --vanished` | Result |
|---|---|
| The backup checks whether the source had the file | It cannot: after any deletion the source lacks it. |
| A record without keys | That is how `abandon` of a missing file reads, so a gateway that has also indexed a loss of the file would show `abandoned`. |
| **No keys, and `is_vanished`** | The backup needs no change, because it removes only keys. A file that returns between the check and the record also survives. |

An admin who wants the backup's copy gone runs `rm ID`. So `rm` of a deleted push now appends a record with the key, instead of doing nothing.
A backup also keeps its copy of a deleted file while the source has an object at that key, since somebody has copied it back on purpose.

## What stays

Stores of 0.4.0 can hold restatements and revocations. The catalog still applies them, with its table `restated_deletions`, because a stored revocation must not undo
a later `rm`. Deriving that from the log instead would need a scan for each revocation, and more code than the table's five lines.
`prune --vanished` records of earlier releases have keys, and nothing distinguishes them from `rm`.
