#include "programs/lab/emulator/statistics.h"

#include "api/json.h"

namespace obt {
namespace {

Json describe_counters(const ChannelCounters& counters) {
  return {{"offered_bytes", counters.offered_bytes},
          {"closed_packets", counters.closed_packets},
          {"oversized_packets", counters.oversized_packets},
          {"queue_dropped_packets", counters.queue_dropped_packets},
          {"serialized_packets", counters.serialized_packets},
          {"serialized_bytes", counters.serialized_bytes},
          {"delivered_packets", counters.delivered_packets},
          {"delivered_bytes", counters.delivered_bytes}};
}

}  // namespace

EmulatorStatistics& EmulatorStatistics::operator+=(const EmulatorStatistics& other) {
  for (const auto& [pair, counters] : other.channels) channels[pair] += counters;
  ground += other.ground;
  overrun_count += other.overrun_count;
  delivered_count += other.delivered_count;
  total_lateness += other.total_lateness;
  maximum_lateness = std::max(maximum_lateness, other.maximum_lateness);
  return *this;
}

Json describe_statistics(const EmulatorStatistics& statistics,
                         const std::function<bool(NodeId)>& is_orbital) {
  ChannelCounters downlink;
  ChannelCounters uplink;
  ChannelCounters crosslink;
  for (const auto& [pair, counters] : statistics.channels) {
    ChannelCounters& orbital_counters = is_orbital(pair.second) ? crosslink : downlink;
    (is_orbital(pair.first) ? orbital_counters : uplink) += counters;
  }
  const Duration mean_lateness =
      statistics.total_lateness / std::max<std::int64_t>(statistics.delivered_count, 1);
  return {{"downlink", describe_counters(downlink)},
          {"uplink", describe_counters(uplink)},
          {"crosslink", describe_counters(crosslink)},
          {"ground", describe_counters(statistics.ground)},
          {"overrun_count", statistics.overrun_count},
          {"mean_lateness_ms", to_seconds(mean_lateness * 1000)},
          {"maximum_lateness_ms", to_seconds(statistics.maximum_lateness * 1000)}};
}

}  // namespace obt
