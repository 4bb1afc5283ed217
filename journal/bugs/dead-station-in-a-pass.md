# A station that died in a pass was still counted on, and its restart rewrote the pass

Found by a model that killed a station 7 s into a pass.

| How it showed | Cause | Fix |
|---|---|---|
| The satellite's ETA stayed inside that pass. | Silence was assumed to last as long again, which suits a late start. After a cutoff, the ETA slid for half of the remaining pass. | A pass whose contact has been closed for 2 s stops counting, unless its current row plans no link. A fade that long costs a wrong ETA until the contact reopens. The first version dropped the whole rest, which for a standing contact of a day made every admitted deadline infeasible during a restart; it now drops 10 minutes. |
| `next_pass` named the dead station. | It was read from the plan alone. | It omits what the ETA omits: that pass in orbit, and unreachable stations on a gateway. |
| After the restart, the gateway's record had fewer bytes. | The station reported an open pass every second, and saved it every five. The record that it loaded replaced the gateway's newer one. | A record is reported only once it is durable. |

Letting the gateway keep the larger figures was considered. It would have had to attribute the shortfall again, and a station that resumes the pass would still continue from the older figures.

The first version sent one more summary a second after each report. That alone made `ArchiveOutageCausesNoResendAroundAnUnconfiguredThinBackhaul` resend 3.4 MB, which shows how close to its threshold the bypass of slow stations runs there.
The extra summary had no purpose, and is gone.

A second test by a model found the gateway's ETA 11 s earlier than the satellite's. The gateway moved only the capacity between the time at which it gave the station up and the old ETA.
If that ETA had passed by then, it moved nothing, and a lost deadline stayed `on_track`. It now counts from the satellite's last report (`GatewaysEtaMovesAllThatADeadStationHasMissed`).

**Cost.** One commit a second on a station with an open pass, where data causes many more.

**Limit.** A satellite counts on a dead station's later passes. Only a gateway knows better.

**Tests.** `EtaDoesNotCountOnTheRestOfAPassWhoseStationHasDied`, `RestartOfAStationDoesNotReduceTheFiguresOfItsPass`.
