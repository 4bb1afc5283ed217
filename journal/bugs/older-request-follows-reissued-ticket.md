# An older request followed a pull whose ticket was issued again

Found by a sweep of simulator seeds (76012405). A model traced it. It is no regression: the code of fc468c4 has it too.

**How it showed.** The store and the gateways lost the tickets of three pulls, and the orbital node lost its disk. The ground still had the first request in its
revision without a ticket, and the third with its lost number. The second was gone. The third pull appeared before the first.

**Cause.** A request with a lost number gets a ticket at once, with the predecessors that link up to it. The link was broken. That ticket did not make the request
its stream's last, so the first request still named the log's last one, and got the next ticket.

**Fix.** The record with such a ticket also makes it the stream's last request. The older request is then refused as `out_of_order`, like any lost request that turns up
after a newer one has its ticket. It cannot go first, because a later disk's first request looks the same.

That code is gone: a lost request with a lost number is now [refused](../refusing-unproven-pulls.md), so the older one goes first.

**Cost.** None, unless a pull log has lost records.

**Test.** The history `older_request_after_ticket_is_issued_again`, which failed 20 of 20 timings.
