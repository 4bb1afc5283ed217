# A pull with a lost ticket followed a later pull of an unnoticed restore

Found by simulator seed 1035, with `--faults orbital_disk_loss,archive_outage,station_disk_loss,store_restore,plan_load,decommission`.

**How it showed.** The store lost the ticket of pull 1, and the satellite lost its disk. The only running gateway had never followed that pull log, so it noticed
no restore, and gave pull 2 a ticket. Pull 2 became visible. After `archive accept`, the owner logged its remembered ticket again, and pull 1 appeared second.

**Cause.** A remembered ticket was dropped only if its stream had a ticket of the *new* epoch. A ticket of an unnoticed restore has the old epoch, and can have any number.
While every gateway followed every pull log, the history needed a gateway that had missed the record. With only an owner and a standby, every other gateway has.

**Fix.** While a gateway reads a restarted log, it looks up each stream's last ticket. If it has neither that ticket nor the pull's outcome, the stream's tickets
that the log lacks are dropped, and their pulls are [refused](../refusing-unproven-pulls.md).

**Rejected.** Comparing numbers: both branches continue from the same number, so the later pull can have the lower one. `Catalog::has_final_status()`: it covers only
the statuses in memory, so any old pull would look unknown, and a plain restore would refuse its whole stream. The lookup therefore runs on the follower's worker.

**Cost.** One read of the catalog for each stream and segment, once after a restore. A gateway whose catalog is incomplete can refuse a pull that it could have kept.

**A restart undid it.** The first fix, like the older rule for the new epoch, dropped the ticket only in memory. A pull that has had its turn waits for its node's next contact,
and a restart before then restored the ticket from the stored reply: 8 of 10 timings failed again. The log's stored position now lists the dropped tickets.

**Not covered.** A gateway that restarts between two segments of the restarted log does not examine the later ones. That follows from the code; no history shows it.

**Tests.** The histories `lost_ticket_is_overtaken_in_unnoticed_restore` and `overtaken_ticket_stays_dropped_after_restart`.
