// Turns what a running fleet has observed into the planner's inputs.
#pragma once

#include "programs/planning/pull_deadlines.h"

namespace obt {

struct MeasuredTransfer {
  WallTime submit_time;
  double size_bytes = 0;
  double payload_bytes = 0;
};

struct NodeMeasurements {
  std::vector<MeasuredTransfer> pushes;  // The most recent, sorted by time.
  std::vector<MeasuredTransfer> pulls;
  double push_backlog_bytes = 0;
  double pull_backlog_bytes = 0;
  bool has_outdated_plan = false;
  std::vector<PendingPull> pending_pulls;  // In the order of their submission.
};

struct PassCounts {
  std::size_t planned_count = 0;
  std::size_t missed_count = 0;
};

void apply_compression_ratios(NodeDemand& demand, const NodeMeasurements& measurements);
// Also applies the backlogs, and the push times and sizes once the node has pushed often enough to show them.
void apply_measurements(NodeDemand& demand, const NodeMeasurements& measurements, WallTime now);
// Moves from `prior_probability` to the observed fraction as passes accumulate.
double estimate_failure_probability(double prior_probability, PassCounts counts);

}  // namespace obt
