#include "custody/order/ticket_queue.h"

namespace obt {
namespace {

// A pull's number can only rise, and its previous_number can only fall while the number stays.
bool is_newer(const Ticket& ticket, const Ticket& other) {
  return ticket.number != other.number ? ticket.number > other.number
                                       : ticket.previous_number < other.previous_number;
}

}  // namespace

void TicketQueue::add_ticket(const TransferId& id, const Ticket& ticket) {
  if (contains(id) && !is_newer(ticket, tickets_.at(id))) return;
  remove_ticket(id);
  tickets_[id] = ticket;
  ids_by_number_.emplace(ticket.number, id);
}

void TicketQueue::remove_ticket(const TransferId& id) {
  if (const auto ticket = tickets_.extract(id)) ids_by_number_.erase({ticket.mapped().number, id});
}

std::optional<TransferId> TicketQueue::take_next_pull(const PullPredicate& is_dequeued) {
  const std::optional<TransferId> id = find_first_pull();
  if (!id) return std::nullopt;
  const Ticket& ticket = tickets_.at(*id);
  if (ticket.previous_number > last_number_ || ticket.number <= last_number_) return std::nullopt;
  if (ticket.previous_request && !is_dequeued(*ticket.previous_request)) return std::nullopt;
  last_number_ = ticket.number;
  remove_ticket(*id);
  return id;
}

std::optional<TransferId> TicketQueue::find_first_pull() const {
  return ids_by_number_.empty() ? std::nullopt : std::optional(ids_by_number_.begin()->second);
}

}  // namespace obt
