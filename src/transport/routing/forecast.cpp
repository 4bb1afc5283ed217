#include "transport/routing/forecast.h"

#include <cmath>

#include "format/plan/relayed_contacts.h"
#include "transport/routing/capacity_model.h"

namespace obt {
namespace {

// A plan's first and last contacts lie within the period that was planned. That is taken to be whole days if
// one of the plan's own gaps would complete them, and otherwise to include one more gap of the mean length.
Duration compute_period(const ContactPlan& plan) {
  if (plan.get_contacts().empty()) return 24h;
  const WallTime start = plan.get_contacts().front().start;
  WallTime end = start;
  Duration longest_gap = 0s;
  Duration total_gap = 0s;
  int gap_count = 0;
  for (const Contact& contact : plan.get_contacts()) {
    if (contact.start > end) {
      longest_gap = std::max(longest_gap, contact.start - end);
      total_gap += contact.start - end;
      ++gap_count;
    }
    end = std::max(end, contact.end);
  }
  const Duration span = end - start;
  const Duration whole_days = std::chrono::ceil<std::chrono::days>(span);
  return span <= 24h || span + longest_gap >= whole_days ? whole_days
                                                         : span + total_gap / std::max(gap_count, 1);
}

// A node's access to a part of another node's pass.
struct PassAccess {
  NodeId node = kNoNode;
  std::array<double, 2> volumes{};  // By Direction.
};

// By pass index.
std::vector<std::vector<PassAccess>> list_relayed_accesses(const ContactPlan& plan,
                                                           std::span<const Pass> passes,
                                                           const std::map<NodeId, DailyDemand>& demands) {
  std::vector<std::vector<PassAccess>> accesses(passes.size());
  if (plan.get_relay_plan().crosslinks.empty()) return accesses;
  std::map<std::tuple<NodeId, NodeId, WallTime>, std::size_t> indexes_by_end;
  for (std::size_t index = 0; index < passes.size(); ++index)
    indexes_by_end[{passes[index].node, passes[index].station, passes[index].end}] = index;
  for (const auto& [node, demand] : demands) {
    for (const Contact& row : list_relayed_contacts(plan, node, WallTime::min(), SIZE_MAX)) {
      const auto pass = indexes_by_end.lower_bound({row.node, row.station, row.end});
      OBT_CHECK(pass != indexes_by_end.end());
      std::vector<PassAccess>& list = accesses[pass->second];
      if (list.empty() || list.back().node != node) list.push_back({node});
      list.back().volumes[0] += compute_capacity_bytes(row.downlink, row.end - row.start);
      list.back().volumes[1] += compute_capacity_bytes(row.uplink, row.end - row.start);
    }
  }
  return accesses;
}

// Returns the file bytes that each orbital node can move in `period`. The nodes that reach a pass share it in
// proportion to their demands, as far as their routes allow. A shared file crosses the pass once for all of
// them.
std::map<NodeId, double> compute_capacities(const ClusterConfig& cluster, std::span<const Pass> passes,
                                            std::span<const std::vector<PassAccess>> accesses,
                                            const std::map<NodeId, DailyDemand>& demands, Direction direction,
                                            Duration period, double loss_fraction, double shared_fraction) {
  const bool is_push = direction == Direction::kPush;
  const auto compute_volume = [&](const Pass& pass) {
    return compute_pass_bytes(pass, is_push ? &Contact::downlink : &Contact::uplink);
  };
  const auto get_demand = [&](NodeId node) {
    const auto demand = demands.find(node);
    return demand == demands.end() ? 0 : is_push ? demand->second.push_bytes : demand->second.pull_bytes;
  };
  std::map<NodeId, double> station_volumes;
  for (const Pass& pass : passes) station_volumes[pass.station] += compute_volume(pass) * (1 - loss_fraction);
  std::map<NodeId, double> capacities;
  for (std::size_t index = 0; index < passes.size(); ++index) {
    const Pass& pass = passes[index];
    const std::optional<BitRate> backhaul = cluster.get_node(pass.station).backhaul;
    const double backhaul_volume = backhaul ? compute_capacity_bytes(*backhaul, period) : kUnlimited;
    const double goodput_fraction = (1 - loss_fraction) * kPayloadFraction /
                                    std::max(1.0, station_volumes[pass.station] / backhaul_volume);
    const double volume = compute_volume(pass);
    double total_demand = get_demand(pass.node);
    double largest_demand = total_demand;
    for (const PassAccess& access : accesses[index]) {
      if (access.volumes[is_push ? 0 : 1] == 0) continue;
      total_demand += get_demand(access.node);
      largest_demand = std::max(largest_demand, get_demand(access.node));
    }
    total_demand = std::lerp(total_demand, largest_demand, shared_fraction);
    const double foreign_shared_demand = shared_fraction * (largest_demand - get_demand(pass.node));
    capacities[pass.node] += volume * goodput_fraction *
                             (foreign_shared_demand > 0 ? 1 - foreign_shared_demand / total_demand : 1);
    for (const PassAccess& access :
         total_demand > 0 ? std::span(accesses[index]) : std::span<const PassAccess>()) {
      const double share =
          std::min(access.volumes[is_push ? 0 : 1], volume * get_demand(access.node) / total_demand);
      capacities[access.node] += share * goodput_fraction;
      capacities[pass.node] -= (1 - shared_fraction) * share * goodput_fraction;
    }
  }
  return capacities;
}

}  // namespace

Forecast compute_forecast(const ClusterConfig& cluster, const ContactPlan& plan,
                          const std::map<NodeId, DailyDemand>& demands, double loss_fraction,
                          double shared_fraction) {
  Forecast forecast{compute_period(plan)};
  const double day_count = to_seconds(forecast.period) / to_seconds(24h);
  const std::vector<Pass> passes = group_passes(plan);
  const auto accesses = list_relayed_accesses(plan, passes, demands);
  const auto compute_case = [&](Direction direction, double fraction) {
    return compute_capacities(cluster, passes, accesses, demands, direction, forecast.period, loss_fraction,
                              fraction);
  };
  auto push_capacities = compute_case(Direction::kPush, 0);
  auto pull_capacities = compute_case(Direction::kPull, shared_fraction);
  auto shared_capacities = compute_case(Direction::kPull, 1);
  std::map<NodeId, std::size_t> pass_counts;
  for (const Pass& pass : passes) ++pass_counts[pass.node];
  for (const auto& [id, demand] : demands) {
    const std::optional<std::uint64_t> storage_bytes = cluster.get_node(id).storage_bytes;
    const auto compute_days = [&](double daily_growth) {
      return storage_bytes && daily_growth > 0 ? std::optional(*storage_bytes / daily_growth) : std::nullopt;
    };
    const DirectionForecast push{demand.push_bytes, push_capacities[id] / day_count};
    const DirectionForecast pull{demand.pull_bytes, pull_capacities[id] / day_count};
    const double pulled_bytes = std::min(pull.demand_bytes, pull.capacity_bytes);
    forecast.nodes.push_back({id, pass_counts[id] / day_count, push, pull, shared_capacities[id] / day_count,
                              compute_days(push.get_shortfall_bytes()),
                              compute_days(push.get_shortfall_bytes() + pulled_bytes),
                              compute_days(push.demand_bytes + pulled_bytes)});
  }
  return forecast;
}

}  // namespace obt
