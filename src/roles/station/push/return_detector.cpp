#include "roles/station/push/return_detector.h"

namespace obt {
namespace {

constexpr int kClockDriftDivisor = 100;  // The rates of two monotonic clocks differ by less than 1%.

}  // namespace

ReturnDetector::ReturnDetector(CustodyAgent& agent) : agent_(agent) {}

void ReturnDetector::handle_peer_status(NodeId peer, const PeerStatus& status) {
  if (!agent_.context.is_gateway(peer)) return;
  for (const auto& [node, notice] : status.decommissions) {
    const Duration age = std::max<Duration>(notice.minimum_age, 0s);
    command_times_.try_emplace({node, notice.nonce}, agent_.get_time() - (age - age / kClockDriftDivisor));
  }
  report_returns(peer);
}

void ReturnDetector::sample_link(NodeId orbital_node) {
  Activity& activity = activities_[orbital_node];
  const std::optional<MonotonicTime> heard_time = agent_.link->get_status(orbital_node).last_heard_time;
  if (activity.sample_time && heard_time < *activity.sample_time + kReceiveQueueDelay) return;
  activity.confirmed_time = std::exchange(activity.sample_time, heard_time);
  for (const NodeId gateway : agent_.peers.get_open_gateways()) report_returns(gateway);
}

std::map<NodeId, std::uint64_t> ReturnDetector::list_returned_nodes(NodeId gateway) const {
  std::map<NodeId, std::uint64_t> nonces;
  const PeerStatus* status = agent_.peers.find_status(gateway);
  if (status == nullptr) return nonces;
  for (const auto& [node, notice] : status->decommissions) {
    const auto command_time = command_times_.find({node, notice.nonce});
    if (command_time != command_times_.end() && activities_.contains(node) &&
        activities_.at(node).confirmed_time > command_time->second)
      nonces[node] = notice.nonce;
  }
  return nonces;
}

void ReturnDetector::report_returns(NodeId gateway) {
  if (!list_returned_nodes(gateway).empty()) agent_.signals.send_status(gateway);
}

}  // namespace obt
