// Books pulls onto the plan on the ground, for the ETAs of those that their node has not yet reported on.
#pragma once

#include "archive/status/source_tracker.h"
#include "archive/status/status_publisher.h"
#include "custody/ledger/entry_table.h"

namespace obt {

class BookingEstimator {
 public:
  BookingEstimator(NodeContext& context, Ledger& ledger, StatusPublisher& statuses,
                   const SourceTracker& sources)
      : context_(context), ledger_(ledger), statuses_(statuses), sources_(sources) {}

  // Books a short queue at once, and a long one after a delay in proportion to its length.
  void request_estimate(NodeId orbital_node);
  const Booking& get_booking(const TransferId& id) const { return bookings_.get(id); }

 private:
  void estimate_bookings(NodeId orbital_node);

  NodeContext& context_;
  Ledger& ledger_;
  StatusPublisher& statuses_;
  const SourceTracker& sources_;
  EntryTable<Booking> bookings_{ledger_};
  std::set<NodeId> scheduled_nodes_;
};

}  // namespace obt
