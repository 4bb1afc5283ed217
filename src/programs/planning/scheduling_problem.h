// The input of the contact scheduler.
#pragma once

#include "programs/planning/crosslink_groups.h"
#include "programs/planning/node_demand.h"
#include "programs/planning/pass_table.h"
#include "transport/routing/capacity_model.h"

namespace obt {

inline constexpr Duration kDefaultSlew = 30s;

// A contact of the plan that the fleet has now.
struct Commitment {
  Reservation reservation;
  bool is_frozen = false;  // It can no longer be changed.
};

struct SchedulingProblem {
  TimeInterval period;
  std::vector<Station> stations;
  std::vector<Pass> passes;      // Those that can be booked, sorted by start.
  std::vector<Traffic> traffic;  // By node.
  Duration slew = kDefaultSlew;  // Between two contacts of one node.
  double loss_fraction = kTypicalLossFraction;
  std::vector<Commitment> commitments;  // Sorted by pass index.
  std::vector<CrosslinkGroup> groups;

  double get_goodput_fraction() const { return (1 - loss_fraction) * kPayloadFraction; }
};

}  // namespace obt
