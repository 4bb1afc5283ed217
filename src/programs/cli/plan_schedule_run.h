// One computation of `obt plan schedule`.
#pragma once

#include "programs/cli/plan_inputs.h"
#include "programs/cli/plan_measurements.h"
#include "programs/planning/provider_contacts.h"
#include "programs/planning/replanning.h"
#include "programs/planning/search/search_options.h"

namespace obt {

struct ScheduleArguments {
  Path visibility_path;
  PlanningTables tables;
  Path advice_path;
  Path changes_path;
  Path rejected_path;
  bool should_follow = false;
  Path hook_path;
  std::string interval = "15m";
  std::string horizon;
  std::string advice_window = "1h";
  std::string minimum_contact = "60s";
  std::string slew = fmt::format("{}s", kDefaultSlew / 1s);
  std::string lead_time = "15m";
  double price = 0;
  std::optional<double> uplink_weight;
  double loss_percent = 100 * kTypicalLossFraction;
  double failure_percent = 100 * Station().failure_probability;
  double margin_percent = 100 * SearchOptions().capacity_margin;
  SearchOptions search;
};

// The visibility file, and the stations table that it needs.
struct VisiblePasses {
  std::vector<Station> stations;
  PassNames names;
  ProviderContacts provider;
  TimeInterval span;
  std::vector<Pass> passes;  // Sorted by start.
  std::vector<std::string> warnings;
};

struct FleetState {
  const ClusterConfig& cluster;
  ContactPlan plan;
  const FleetMeasurements& measurements;
  std::span<const std::string> rejection_tables;  // In addition to --rejected.
};

struct ScheduleResult {
  PassNames names;
  std::vector<Pass> plan;
  PlanChanges changes;  // Of a fleet's plan, as is the next member.
  std::string changes_table;
  bool differs_from_fleet = false;  // Also in rates.
  std::vector<std::string> warnings;
  Json details;
  std::string summary;
};

VisiblePasses read_visible_passes(const ScheduleArguments& arguments);
// `fleet` is null without --node. Writes the files of --advice and --changes.
ScheduleResult compute_schedule_result(const ScheduleArguments& arguments, VisiblePasses visible,
                                       const FleetState* fleet);

}  // namespace obt
