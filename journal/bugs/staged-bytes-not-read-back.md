# A directory store published bytes that it had not read back

Found by the `custody` and `durability` testers, models, at the start of the round.

**How it showed.** A staged directory that lost a small member, or had one overwritten, became `visible` (`staged_directory_member_unverified`). So
did a decoded file of at most 8 MiB that was written to during its sync (`staged_small_file_unverified`). Deleting staged members during their listing
failed an intact transfer as `content_invalid` (`staged_member_removal_fails_transfer`).

**Cause.** The fingerprint of modification stamps protects only what is read after it was taken. Files of one write, small members, executable members
and members that were partly copied from the archive's file were never read after it. Nothing compared the tree with the archive's headers, so a
missing member only made the archive look foreign. A listing's error had the code that means an invalid archive.

**Fix.** `finish_object()` reads back whatever no job has, also for shards. The unpacker records the members and a CRC of each range that it copies.
The tree is listed first, must equal the members, and is then read back. The fingerprint includes executable bits. A change during these checks is
retried. An equal file that another program wrote at the key is synced before it counts.

A bit that flips in the disk after the last read is not detected before `obt verify`. No check can be later than every such flip: one after the rename
or after the commit has the same effect, so that report is not a fault of publication.

**Cost.** One more read of small files, of shards, and of the members of an uncompressed directory. It is sequential.

**Test.** `DirectoryStoreTest`: `ReadsBackAFileOfOneWrite`, `DetectsAnyChangeToAnUnpackedDirectory`,
`ReadsBackAMemberThatWasPartlyWrittenToTheArchive`, `MemberThatVanishesDuringTheListingDoesNotMakeTheArchiveInvalid`,
`EqualFileOfAnotherProgramIsDurableOnceItCountsAsExposed`.
