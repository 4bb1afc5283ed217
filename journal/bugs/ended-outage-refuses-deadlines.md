# A store outage that had ended refused a stream's deadlines between passes

Found by the `copies` tester, a model (`ended_outage`). A regression of [another fix](admitted-behind-blocked-transfer.md); no release has it.

**How it showed.** The store was unavailable at the end of a pass, and returned. Until the next pass, the stream of the waiting push refused a deadline in 24 h. Other streams accepted it.

**Cause.** The node keeps a station's last report that its gateway cannot publish. That report counted as a blockage of the stream.

**Fix.** It no longer does. During a contact, the outage still refuses deadlines on all streams. A wait that the gateway reports for one push, such as an occupied path or a
full store, needs an operator, and still counts until the node hears that it has ended.

**Cost.** As in 0.3.0, a deadline that is admitted between passes can be missed if the outage continues.

**Test.** `StoreOutageOfAnEndedPassRefusesNoDeadline`.
