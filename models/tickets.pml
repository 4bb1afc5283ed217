/* The pulls of one stream (src/custody/order/ticket_book.cpp, ticket_queue.cpp).
 *
 * Requests are numbered in their true order, which only the assertions compare. Any request, reply or outcome
 * that was ever sent may arrive at any time. The node's disk is wiped or rolled back any number of times.
 */
#include "guard.pml"
mtype = { issue_after_last_request, expose_after_previous_ticket, expose_above_last_ticket };

#define REQUEST_COUNT 3
#define TICKET_COUNT 4

typedef Disk { byte last_request; byte last_ticket; byte exposed_tickets };
Disk disk, backup_disk, empty_disk;
byte request_count, previous_request[REQUEST_COUNT + 1], reported_tickets;

byte ticket_count, last_request, ticketed_requests, finished_tickets; /* The log. */
byte signed_previous_tickets[TICKET_COUNT + 1];

hidden byte previous_ticket;

inline copy_disk(source, target) {
  target.last_request = source.last_request;
  target.last_ticket = source.last_ticket;
  target.exposed_tickets = source.exposed_tickets
}

proctype serve_request(byte request) {
end:
  do
  :: d_step { request == request_count + 1 ->
       request_count++;
       previous_request[request] = disk.last_request;
       disk.last_request = request }
  :: d_step { request <= request_count && ticket_count < TICKET_COUNT &&
              GUARD(issue_after_last_request, previous_request[request] == last_request) ->
       assert(request > last_request);
       ticket_count++;
       last_request = request;
       ticketed_requests = ticketed_requests | BIT(request) }
  :: d_step { CONTAINS(ticketed_requests, request) -> disk.last_request = request } /* A gateway names it. */
  od
}

proctype serve_ticket(byte ticket) {
end:
  do
  :: d_step { ticket <= ticket_count && !CONTAINS(finished_tickets, ticket) -> /* A gateway signs a reply. */
       previous_ticket = ticket - 1;
       do :: CONTAINS(finished_tickets, previous_ticket) -> previous_ticket-- :: else -> break od;
       signed_previous_tickets[ticket] = signed_previous_tickets[ticket] | BIT(previous_ticket) }
  :: d_step { signed_previous_tickets[ticket] != 0 &&
              GUARD(expose_after_previous_ticket, signed_previous_tickets[ticket] % BIT(disk.last_ticket + 1) != 0) &&
              GUARD(expose_above_last_ticket, ticket > disk.last_ticket) ->
       assert(BIT(ticket) > disk.exposed_tickets); /* No repetition, and no reversal. */
       assert((disk.exposed_tickets | finished_tickets | BIT(0)) % BIT(ticket) == BIT(ticket) - 1); /* No gap. */
       disk.last_ticket = ticket;
       disk.exposed_tickets = disk.exposed_tickets | BIT(ticket);
       reported_tickets = reported_tickets | BIT(ticket) }
  :: d_step { CONTAINS(reported_tickets, ticket) -> finished_tickets = finished_tickets | BIT(ticket) }
  od
}

init {
  byte number;
  atomic {
    for (number : 1 .. REQUEST_COUNT) { run serve_request(number) }
    for (number : 1 .. TICKET_COUNT) { run serve_ticket(number) }
  }
  do
  :: d_step { ticket_count < TICKET_COUNT -> ticket_count++ } /* A ground request. */
  :: d_step { copy_disk(disk, backup_disk) }
  :: d_step { copy_disk(backup_disk, disk) }
  :: d_step { copy_disk(empty_disk, disk) }
  od
}
