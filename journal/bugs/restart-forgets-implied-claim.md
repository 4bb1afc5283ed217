# A restarted station sent a replica back to its sender

Found by a sweep of simulator seeds (62107046 on abb133d), and traced by a model.

**How it showed.** A station received a replica from a station with a slow disk, restarted, and sent the range back as a repair.

**Cause.** A replica implies its sender's claim, and can overtake an older signal without that range. Only memory recorded which ranges were implied,
so after the restart that signal revoked them.

**Fix.** `PeerProgress::implied` is stored.

**Cost.** One more field in a ledger entry, which earlier releases skip.

**Test.** The history `replica_overtakes_signal_across_restart`.
