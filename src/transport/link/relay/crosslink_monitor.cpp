#include "transport/link/relay/crosslink_monitor.h"

namespace obt {
namespace {

constexpr Duration kReportedOutageDuration = 10s;

}  // namespace

void CrosslinkMonitor::update_problems() {
  const LinkContext& context = neighbors_.get_context();
  const LinkSetEnvironment& environment = context.environment;
  const MonotonicTime now = environment.loop.get_time();
  const WallTime wall_time = environment.loop.get_wall_time();
  std::map<NodeId, Outage> previous_outages = std::exchange(outages_, {});
  for (const NodeId neighbor : context.windows->list_peers_near_window(wall_time, 0s)) {
    const PeerLink* link = neighbors_.find_or_create_link(neighbor);
    if (link == nullptr || link->is_heard() || !context.client.may_transmit(neighbor) ||
        !context.windows->find_nearest_window(neighbor, wall_time)->plans_transmission(wall_time))
      continue;
    outages_.insert(previous_outages.extract(neighbor));
    Outage& outage = outages_.try_emplace(neighbor, Outage{now}).first->second;
    if (now < outage.start_time + kReportedOutageDuration || std::exchange(outage.is_reported, true))
      continue;
    const std::string& name = environment.cluster.get_node(neighbor).name;
    environment.problems.report_problem(
        kCrosslinkDownProblem,
        {.subject = name,
         .message = fmt::format("the planned crosslink to {} has no contact", name),
         .remedy =
             fmt::format("Check both terminals, and that {} is running with crosslink_plan set.", name)});
  }
  for (const auto& [neighbor, outage] : previous_outages) {
    if (outage.is_reported)
      environment.problems.clear_problem(kCrosslinkDownProblem, environment.cluster.get_node(neighbor).name);
  }
}

}  // namespace obt
