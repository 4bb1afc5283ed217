// Compares the capacity of a plan with a daily demand. Volumes are payload bytes a day, after compression.
#pragma once

#include "format/plan/contact_plan.h"

namespace obt {

struct DailyDemand {
  double push_bytes = 0;
  double pull_bytes = 0;
};

struct DirectionForecast {
  double demand_bytes = 0;
  double capacity_bytes = 0;

  double get_shortfall_bytes() const { return std::max(0.0, demand_bytes - capacity_bytes); }
};

struct NodeForecast {
  NodeId node = kNoNode;
  double passes_per_day = 0;
  DirectionForecast push;
  DirectionForecast pull;
  double shared_pull_capacity_bytes = 0;  // If all nodes pulled the same files.
  // Days until empty storage is full; nullopt if it never is, or if the node has no storage_bytes.
  std::optional<double> days_until_full;                   // From pushes that do not fit the downlink.
  std::optional<double> days_until_full_keeping_pulls;     // Also, no pulled file is deleted.
  std::optional<double> days_until_full_without_releases;  // Also, no pushed file is released.
};

struct Forecast {
  Duration period{};  // The plan's span and one more gap between contacts; at least a day.
  std::vector<NodeForecast> nodes;
};

// `demands` selects the orbital nodes. A station's backhaul is shared in proportion to contact volume.
// shared_fraction of each node's pulls are files that the nodes which crosslinks connect it to pull too.
Forecast compute_forecast(const ClusterConfig& cluster, const ContactPlan& plan,
                          const std::map<NodeId, DailyDemand>& demands, double loss_fraction,
                          double shared_fraction = 0);

}  // namespace obt
