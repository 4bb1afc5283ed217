// What an emulator counted during its life.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>

#include "programs/lab/scenario_network.h"

namespace obt {

struct EmulatorStatistics {
  std::map<NodePair, ChannelCounters> channels;
  ChannelCounters ground;           // Of all egress channels.
  std::uint64_t overrun_count = 0;  // Losses in the emulator's own sockets.
  std::uint64_t delivered_count = 0;
  Duration total_lateness{};  // Of delivered datagrams, after the arrival time that the model computed.
  Duration maximum_lateness{};

  EmulatorStatistics& operator+=(const EmulatorStatistics& other);
};

// Sums the channels by direction.
nlohmann::ordered_json describe_statistics(const EmulatorStatistics& statistics,
                                           const std::function<bool(NodeId)>& is_orbital);

}  // namespace obt
