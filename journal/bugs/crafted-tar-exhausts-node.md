# Small tar archives exhausted a gateway's memory or an orbital node's CPU

Found by the `guards` tester, a model, at the start of the round.

**How it showed.** An archive of 133 kB took over 1 GB after each start (`deep_tar_exhausts_gateway_memory`). One of 31 MB occupied a core for minutes
(`tar_members_make_push_quadratic`).

**Cause.** The unpacker kept each implied directory as a `std::filesystem::path`, whose size is proportional to its depth, without a limit on their
number. The safetensors and pickle scanners read beyond a member's end, once for each member.

**Fix.** All headers are read before anything is created, paths are strings, syncs go in bounded batches, and an archive may imply 2,048 directories
plus 16 for each entry. The scanners stop at the member's end.

**Cost.** An archive beyond that limit is `failed` as `content_invalid`. `obt push` makes none.

**Test.** `DirectoryStoreTest.RefusesAnArchiveThatImpliesTooManyDirectories` and `ContainerParserTest.ReadsNoHeaderBeyondTheEndOfItsTarMember`.
