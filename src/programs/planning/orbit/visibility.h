// Finds the passes of satellites over stations.
#pragma once

#include <limits>

#include "format/plan/pass.h"
#include "programs/planning/orbit/element_set.h"
#include "programs/planning/progress_callback.h"
#include "programs/planning/station_table.h"

namespace obt {

struct RangeRate {
  BitRate downlink;
  double maximum_range_kilometres = std::numeric_limits<double>::infinity();
};

// The rate halves with each 3 dB of free-space path loss.
inline constexpr std::string_view kDefaultRangeRates = "1200@1100,600@1560,300";
// A list of MBPS@KILOMETRES. One entry may lack the range. The result is sorted by range.
std::vector<RangeRate> parse_range_rates(std::string_view text);

struct VisibilityOptions {
  TimeInterval period;
  std::vector<RangeRate> rates =
      parse_range_rates(kDefaultRangeRates);  // Beyond the last, the downlink is 0.
  BitRate uplink = BitRate::from_mbps(20);
  Duration minimum_duration{};  // Applies to the passes that the period does not clip.
};

struct Visibility {
  std::vector<Pass> passes;  // Sorted by start. `node` and `station` are indexes into the arguments.
  std::vector<std::string> warnings;
};

// Skips an unsupported orbit with a warning. Throws kInvalidArgument if all are, or if the request is too
// large.
Visibility compute_visibility(std::span<const Satellite> satellites, std::span<const Station> stations,
                              const VisibilityOptions& options,
                              const ProgressCallback& report_progress = ignore_progress);

}  // namespace obt
