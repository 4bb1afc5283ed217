#include "archive/status/reachability_monitor.h"

namespace obt {
namespace {

constexpr Duration kCheckInterval = 2s;

}  // namespace

ReachabilityMonitor::ReachabilityMonitor(const NodeContext& context, PeerTable& peers,
                                         ProblemRegistry& problems,
                                         std::function<bool(NodeId)> is_out_of_service)
    : context_(context),
      peers_(peers),
      problems_(problems),
      is_out_of_service_(std::move(is_out_of_service)) {
  peers.contact_observers.add_observer([this](NodeId peer, ContactState) {
    if (!context_.is_orbital(peer)) check_peer(peer);
  });
  check_timer_.arm_after(kToleratedSilence);
}

void ReachabilityMonitor::check_peers() {
  for (const NodeConfig& node : context_.cluster.nodes) {
    if (node.role != Role::kOrbital && node.id != context_.self) check_peer(node.id);
  }
  check_timer_.arm_after(kCheckInterval);
}

void ReachabilityMonitor::check_peer(NodeId peer) {
  const bool is_gateway = context_.is_gateway(context_.self);
  if (!is_gateway && !context_.is_gateway(peer)) return;  // Stations contact each other on demand only.
  const std::string name = context_.get_name(peer);
  const Duration silence = peers_.get_silence(peer);
  if (silence < kToleratedSilence || is_out_of_service_(peer) || context_.cluster.get_node(peer).is_removed ||
      context_.link_obstacles.get_mismatches().contains(peer)) {
    return problems_.clear_problem(kNodeUnreachable, name);
  }
  const std::string self_name = context_.get_name(context_.self);
  problems_.report_problem(
      kNodeUnreachable,
      {name, peer, fmt::format("{} has had no contact with {} for {} s", self_name, name, silence / 1s),
       fmt::format("Start {}, or repair the network between them. If it is lost permanently, {}", name,
                   is_gateway ? fmt::format("run: obt decommission {} --node {}", name, self_name)
                              : "delete it from cluster.toml, and run: obt fleet apply --remove " + name)});
}

}  // namespace obt
