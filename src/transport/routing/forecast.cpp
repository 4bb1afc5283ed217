#include "transport/routing/forecast.h"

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

// Returns the file bytes that each orbital node can move in `period`, in the direction `rate`.
std::map<NodeId, double> compute_capacities(const ClusterConfig& cluster, const std::vector<Pass>& passes,
                                            BitRate Contact::*rate, Duration period, double loss_fraction) {
  const auto compute_volume = [&](const Pass& pass) {
    return compute_pass_bytes(pass, rate) * (1 - loss_fraction);
  };
  std::map<NodeId, double> station_volumes;
  for (const Pass& pass : passes) station_volumes[pass.station] += compute_volume(pass);
  std::map<NodeId, double> capacities;
  for (const Pass& pass : passes) {
    const std::optional<BitRate> backhaul = cluster.get_node(pass.station).backhaul;
    const double backhaul_volume = backhaul ? compute_capacity_bytes(*backhaul, period) : kUnlimited;
    const double oversubscription = std::max(1.0, station_volumes[pass.station] / backhaul_volume);
    capacities[pass.node] += compute_volume(pass) * kPayloadFraction / oversubscription;
  }
  return capacities;
}

}  // namespace

Forecast compute_forecast(const ClusterConfig& cluster, const ContactPlan& plan,
                          const std::map<NodeId, DailyDemand>& demands, double loss_fraction) {
  Forecast forecast{compute_period(plan)};
  const double day_count = to_seconds(forecast.period) / to_seconds(24h);
  const std::vector<Pass> passes = group_passes(plan);
  auto push_capacities =
      compute_capacities(cluster, passes, &Contact::downlink, forecast.period, loss_fraction);
  auto pull_capacities =
      compute_capacities(cluster, passes, &Contact::uplink, forecast.period, loss_fraction);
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
    forecast.nodes.push_back({id, pass_counts[id] / day_count, push, pull,
                              compute_days(push.get_shortfall_bytes()),
                              compute_days(push.get_shortfall_bytes() + pulled_bytes),
                              compute_days(push.demand_bytes + pulled_bytes)});
  }
  return forecast;
}

}  // namespace obt
