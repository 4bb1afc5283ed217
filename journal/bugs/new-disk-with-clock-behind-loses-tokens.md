# A new disk whose clock was behind lost its tokens

Found by the `losses` tester, a model, in [an earlier fix](revocation-misjudges-disks.md). 0.3.0 does not have it.

**How it showed.** A satellite first started on a new disk with its clock before the creation time of the former disk. A
token was created, and the node restarted before its first contact. That contact revoked the token. Two more cases showed during the fix: an old
disk whose clock had been ahead kept a revoked token, and a disk kept its tokens when it returned for the second time.

**Cause.** Unless a witness had seen both disks, their creation times ordered them.

**Fix.** A disk lists the witnesses that have answered it. Another disk is later if a witness saw it after this one, or if a listed witness names
it for the first time. A copy from before the first contact cannot know which witnesses its original has met, so it treats all as listed. The node recognizes a copy
by the change time of `node_id`, which it only compares for equality. A disk of 0.3.0 does the same until a gateway has confirmed it.

The `clocks` tester, a model, broke the first version twice. It used the birth time, which `cp` onto the original keeps. And it applied to every copy, so a moved directory
lost its tokens at a station that remembered a much older disk.

**Limit.** Take a device image of a disk, revoke a token, and lose the disk before it has any contact. After the next disk, restore the image. The
bytes on the node and on every witness are then those of a new disk whose clock was behind, and the token is valid. The same image also passes
without the disk in between, whatever the rule. `rsync` onto the original [is recognized](rsync-restores-revoked-token.md).

**Cost.** A new data directory that is copied, or gets another owner, before its first contact loses its tokens in that contact, if the node has had another disk.

**Tests.** In `test_revocation.py`: `test_token_of_a_new_disk_stays_valid_if_its_clock_was_behind`,
`test_revoked_token_stays_invalid_on_a_copy_of_a_disk_that_had_no_contact`, `test_moved_directory_keeps_its_tokens_if_a_station_remembers_a_much_older_disk` and
`test_disk_is_old_each_time_that_it_returns`.

One case of `test_revoked_token_stays_invalid_on_a_copy_of_a_disk_that_had_no_contact` shows that limit, and is expected to fail.
