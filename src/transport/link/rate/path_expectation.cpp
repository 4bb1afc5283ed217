#include "transport/link/rate/path_expectation.h"

namespace obt {
namespace {

constexpr BitRate kDefaultSpaceRate = BitRate::from_mbps(20);
constexpr BitRate kDefaultGroundRate = BitRate::from_mbps(500);

}  // namespace

PathExpectation build_space_expectation(const PlannedWindows& windows, NodeId peer, WallTime time) {
  const std::optional<PlannedWindow> window = windows.find_nearest_window(peer, time);
  if (window && window->send_rate > BitRate{}) return {window->send_rate, window->receive_rate, window};
  const BitRate typical_rate = windows.get_typical_send_rate();
  return {typical_rate > BitRate{} ? typical_rate : kDefaultSpaceRate, kDefaultSpaceRate, window};
}

PathExpectation build_ground_expectation(const NodeConfig& self, const NodeConfig& peer) {
  const BitRate rate = self.backhaul && peer.backhaul
                           ? std::min(*self.backhaul, *peer.backhaul)
                           : self.backhaul.value_or(peer.backhaul.value_or(kDefaultGroundRate));
  return {rate, rate};
}

}  // namespace obt
