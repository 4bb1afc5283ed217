// What the search for a schedule optimizes, and for how long.
#pragma once

#include "base/core/units.h"

namespace obt {

// Costs are in minutes of one push's wait.
struct SearchOptions {
  std::uint64_t seed = 1;
  double effort = 1;              // Multiplies the length of the search.
  double capacity_margin = 0.05;  // A push may need up to this fraction more capacity than its size.
  double uplink_weight = 1;       // Multiplies the reward for uplink capacity.
  double change_cost = 1;         // Of booking or cancelling a contact while commitments last.
  Duration advice_window{};       // The search may move each checkpoint by this much, either way.
  std::size_t minimum_sliced_pass_count =
      100'000;  // From this size on, it runs in slices of time, on all cores.
};

}  // namespace obt
