# Without fanotify, a staged file that another process changed was published

Found by a model that tested the manual's caveats.

**How it showed.** Under a seccomp filter, another process overwrote one staged byte during one of the gateway's own writes. The corrupt file became visible, and
the satellite freed its copy.

**Cause.** Parts are read back as they are written. A timestamp cannot show a foreign write that overlaps with the gateway's, and a missing watch counted as no write.

**Fix.** If any staged file has no watch, every part is read back after the last write. A network file system gets no watch, because its other clients raise no event.

**Cost.** On those systems, a file above 32 MiB is read a second time before it is visible: about 40 s for 40 GB at 1 GB/s. Others are unchanged.

**Test.** `LargeFileTest.EveryPartIsReadBackAfterTheLastWriteWithoutFanotify`.
