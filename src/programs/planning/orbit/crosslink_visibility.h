// Chooses the links between satellites, from their lines of sight and their terminals.
#pragma once

#include "format/plan/crosslink_plan.h"
#include "programs/planning/orbit/element_set.h"
#include "programs/planning/time_interval.h"

namespace obt {

struct CrosslinkOptions {
  TimeInterval period;
  BitRate rate = BitRate::from_mbps(1000);
  double maximum_range_kilometres = 6000;
  std::uint32_t terminal_count = 2;  // Of each satellite.
  Duration minimum_duration = 5min;  // Applies to the links that the period does not clip.
};

struct CrosslinkSelection {
  std::vector<Crosslink> crosslinks;  // Sorted by start. `node` and `peer` are indexes into the satellites.
  std::vector<std::string> warnings;
};

// The longest lines of sight get the terminals first, and among equal ones the nearest. So two terminals give
// a ring in each plane. Skips an unsupported orbit with a warning. Throws kInvalidArgument for a request that
// is too large.
CrosslinkSelection select_crosslinks(std::span<const Satellite> satellites, const CrosslinkOptions& options);

}  // namespace obt
