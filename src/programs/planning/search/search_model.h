// A scheduling problem's passes in a compact form, with times in whole seconds.
#pragma once

#include "programs/planning/scheduling_problem.h"
#include "programs/planning/search/search_options.h"
#include "programs/planning/search/timeline.h"

namespace obt {

struct SearchPass {
  Window window;  // Rounded outward.
  Seconds minimum_duration = 0;
  std::uint32_t node = 0;
  std::uint32_t first_antenna = 0;
  std::uint32_t antenna_count = 0;
  std::uint32_t first_step = 0;
  float failure_probability = 0;
  float uplink_bytes_per_second = 0;
  float cost_per_second = 0;
  float change_cost = 0;
  Window committed_window;  // Empty if the fleet's plan does not use the pass.
  bool is_frozen = false;
  bool is_offer = false;  // A provider may reject its booking, and takes back no cancellation.
};

inline constexpr std::uint32_t kNoGroup = UINT32_MAX;

struct SearchNode {
  std::vector<PassIndex> passes;
  std::uint32_t group = kNoGroup;
  double uplink_bytes = 0;  // Of all its passes.
  double highest_uplink_bytes_per_second = 1;
};

// The part of the period that one search may change. Slices that run at the same time do not overlap.
struct SearchSlice {
  Window window{INT32_MIN / 2, INT32_MAX / 2};
  PassIndex first_pass = 0;  // The passes that start in `window`.
  PassIndex end_pass = 0;
  int concurrent_count = 1;
};

struct SearchModel {
  SearchModel(const SchedulingProblem& problem, const SearchOptions& options);

  Window to_window(TimeInterval interval) const;  // Rounds outward.
  Seconds to_offset(WallTime time) const { return to_window({time, time}).start; }
  WallTime to_time(Seconds offset) const { return origin + std::chrono::seconds(offset); }

  WallTime origin;
  Seconds end_time;
  Seconds slew;
  std::vector<Seconds> antenna_setups;  // For the antennas of all stations.
  std::vector<SearchPass> passes;       // In the order of the problem's.
  std::vector<RateStep> steps;
  std::vector<SearchNode> nodes;
  std::vector<std::vector<PassIndex>> passes_by_group;

 private:
  void add_pass(const Pass& pass, const Station& station, std::uint32_t first_antenna,
                double goodput_fraction);
};

}  // namespace obt
