// Releases the tickets of one stream to an inbox in ascending order, skipping none that is pending. No I/O.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "format/manifest/ticket.h"

namespace obt {

class TicketQueue {
 public:
  using PullPredicate = std::function<bool(const TransferId&)>;

  explicit TicketQueue(std::uint64_t last_number = 0) : last_number_(last_number) {}

  void add_ticket(const TransferId& id, const Ticket& ticket);  // Keeps the newer of two for one pull.
  void remove_ticket(const TransferId& id);
  // Removes and returns the pull whose turn has come. A ticket that the queue has already passed stops it,
  // until the archive reports that pull's outcome or gives it a higher number.
  // An unnoticed restore repeats numbers, so is_dequeued must also hold for the pull that the ticket follows.
  std::optional<TransferId> take_next_pull(const PullPredicate& is_dequeued);

  bool contains(const TransferId& id) const { return tickets_.contains(id); }
  std::uint64_t get_number(const TransferId& id) const { return tickets_.at(id).number; }
  std::optional<TransferId> find_first_pull() const;
  std::uint64_t get_last_number() const { return last_number_; }  // Of the last pull that was taken.

 private:
  std::uint64_t last_number_;
  std::map<TransferId, Ticket> tickets_;
  std::set<std::pair<std::uint64_t, TransferId>> ids_by_number_;
};

}  // namespace obt
