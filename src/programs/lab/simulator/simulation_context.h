// The state that all parts of one simulation share.
#pragma once

#include "base/simulation/seeded_random.h"
#include "base/simulation/virtual_scheduler.h"
#include "programs/lab/analysis/promise_checker.h"
#include "programs/lab/simulator/simulation_case.h"

namespace obt {

inline constexpr Duration kDiskErrorEffect =
    2s;  // How long after a disk fault retries may delay a checkpoint.

struct SimulationContext {
  explicit SimulationContext(const SimulationCase& simulation_case);

  Duration get_time() const { return scheduler.get_elapsed_time(); }
  std::optional<std::size_t> find_row_index(const TransferId& id) const;
  void add_violation(Promise promise, std::optional<std::size_t> row_index, std::string message);
  ObservedFault& record_fault(FaultType type, NodeId node,
                              std::optional<Duration> duration);  // It starts now.
  void record_progress() { progress_time = std::max(progress_time, get_time()); }
  FaultIndex index_faults() const { return {scenario, observation.faults}; }

  const SimulationCase& settings;
  const Scenario scenario;
  ClusterConfig cluster;
  SharedPlan initial_plan;
  SharedPlan complete_plan;  // The plan file of a station that `obt fleet apply` adds.
  VirtualScheduler scheduler;
  SeededRandom random;
  Observation observation;
  std::unordered_map<TransferId, std::size_t> row_indexes;
  std::vector<Violation> violations;  // Those that only the simulator can see.
  std::uint64_t audited_bytes = 0;
  std::uint64_t excess_audit_count = 0;  // Of those that were due after the limit on audited_bytes.
  Duration progress_time{};  // Of the last stored range, release, operator action or end of a fault.
  bool is_store_mounted = true;
  bool is_store_being_replaced = false;  // By its mirror. No other fault of the store begins meanwhile.
  std::set<Path> returned_bases;  // Directories below bases/ that a restore without lost records added.
};

}  // namespace obt
