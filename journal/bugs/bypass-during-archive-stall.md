# An orbital node bypassed a healthy station while the archive took no data

Found by the simulator, in 3 of 10,000 histories. A model traced it.

**How it showed.** The only gateway was in contact, but its disk was full or it could not spill. The node sent a station's backlog again through
another station, where it waited just as long.

**Cause.** A station without a backlog looked fast, whatever its gateway could take. After the stall, the first station's measured rate still included it.

**Fix.** A station whose gateway cannot publish is no alternative to a slow one. A station calls its backlog nominal for 4 s after such a stall. It does not during
the stall, because another station may reach a working gateway.

**Cost.** While no gateway can publish, a slow station's ranges wait for their second copy. A cut-off one is [still bypassed](no-bypass-of-cut-off-station-in-archive-stall.md).

**Test.** The histories `full_gateway_disk_causes_no_bypass`, `store_outage_causes_no_bypass` and `end_of_store_outage_causes_no_bypass`.
