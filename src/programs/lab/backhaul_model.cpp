#include "programs/lab/backhaul_model.h"

#include "base/core/rounding.h"

namespace obt {
namespace {

constexpr std::size_t kTcpHeaderBytes = 52;  // With IPv4 and timestamps.
constexpr std::size_t kSegmentBytes = kDefaultMtu - kTcpHeaderBytes;
constexpr Duration kChunkDuration = 2ms;
constexpr std::size_t kMaximumChunkSegments = 180;

}  // namespace

BackhaulModel::BackhaulModel(const Scenario& scenario) {
  for (const ScenarioNode& node : scenario.nodes) {
    backhauls_.emplace(backhauls_.size() + 1,
                       Backhaul{node.backhaul.value_or(kUnlimitedRate), node.backhaul_delay});
  }
}

std::size_t BackhaulModel::get_chunk_bytes(NodePair pair) const {
  const BitRate rate = std::min(backhauls_.at(pair.first).rate, backhauls_.at(pair.second).rate);
  return kSegmentBytes * std::clamp<std::size_t>(compute_capacity_bytes(rate, kChunkDuration) / kDefaultMtu,
                                                 1, kMaximumChunkSegments);
}

Duration BackhaulModel::get_delay(NodePair pair) const {
  return backhauls_.at(pair.first).delay + backhauls_.at(pair.second).delay;
}

BackhaulModel::Transmission BackhaulModel::transmit_chunk(NodePair pair, Duration now,
                                                          std::size_t size_bytes) {
  const std::size_t packet_bytes =
      size_bytes + kTcpHeaderBytes * divide_rounding_up(size_bytes, kSegmentBytes);
  const auto occupy_backhaul = [&](Duration& end_time, BitRate rate) {
    end_time =
        std::max(end_time, now) + compute_transmission_time(packet_bytes, rate).value_or(kUnlimitedDuration);
    return end_time = std::min(end_time, kUnlimitedDuration);
  };
  Backhaul& sender = backhauls_.at(pair.first);
  Backhaul& receiver = backhauls_.at(pair.second);
  const Duration end_time = std::max(occupy_backhaul(sender.egress_end_time, sender.rate),
                                     occupy_backhaul(receiver.ingress_end_time, receiver.rate));
  return {end_time, end_time + get_delay(pair)};
}

}  // namespace obt
