// The inputs that `obt plan schedule`, `check` and `forecast` share.
#pragma once

#include "format/plan/plan_file.h"
#include "programs/cli/command.h"
#include "programs/planning/node_demand.h"
#include "programs/planning/station_table.h"
#include "transport/routing/forecast.h"

namespace obt {

struct PlanningTables {
  Path stations_path;
  Path unavailable_path;
  Path demand_path;
  Path crosslinks_path;

  void add_options(Command command);
  std::vector<Station> read_stations(
      const Station& defaults = {},
      std::vector<std::string>* warnings = nullptr) const;  // Empty without --stations.
};

// The plan that a command examines.
struct SelectedPlan {
  std::string label;                          // For messages.
  std::optional<std::uint64_t> live_version;  // nullopt for a file.
  std::vector<PlanRow> rows;
  // Without --cluster, made from the names in the plan. For an orbital node's live plan, only that node and
  // the stations that it has contacts with.
  ClusterConfig cluster;
  RelayPlan relay_plan;  // With the ids of `cluster`.
};

// An empty `path` selects the live plan of --node, or else the plan of the cluster file.
SelectedPlan select_contacts(const Path& path, const GlobalOptions& global);
// Adds the crosslinks, which an empty crosslinks_path selects in the same way.
SelectedPlan select_plan(const Path& path, const Path& crosslinks_path, const GlobalOptions& global);
inline constexpr const char* kSelectedPlanHelp =
    "A plan.csv; by default the live plan of --node, or else that of the cluster file";

// One for each orbital node of the plan's cluster: its row of the table, if any, or else `defaults`.
std::vector<NodeDemand> select_demands(const Path& demand_path, const SelectedPlan& plan,
                                       const GlobalOptions& global, const NodeDemand& defaults);
Forecast forecast_plan(const SelectedPlan& plan, std::span<const PlanRow> rows,
                       std::span<const NodeDemand> demands, double loss_fraction, double shared_fraction = 0);

}  // namespace obt
