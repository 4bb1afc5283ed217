#include "lab/scenario.h"

namespace obt {

bool Scenario::has_clock_regression(NodeId node, Duration start, Duration end) const {
  std::map<Duration, Duration> clock_offsets;  // By time.
  for (const ScenarioEvent& event : events) {
    if (event.action == EventAction::kClockSkew && event.target == node && event.time <= end)
      clock_offsets[event.time] = event.clock_offset;
  }
  Duration previous_offset{};
  Duration maximum_clock_value = Duration::min();
  for (const auto& [time, offset] : clock_offsets) {
    maximum_clock_value = std::max(maximum_clock_value, time + std::exchange(previous_offset, offset));
    if (std::max(time, start) + offset < maximum_clock_value) return true;
  }
  return false;
}

}  // namespace obt
