// Applies one node's fault events to its process and its data directory.
#pragma once

#include "programs/lab/runner/lab_cluster.h"
#include "programs/lab/runner/visibility_watcher.h"

namespace obt {

struct FaultEnvironment {
  const Scenario& scenario;
  LabCluster& cluster;
  RunClock& clock;
  VisibilityWatcher& watcher;
  std::function<std::set<TransferId>()> list_visible_ids;
  std::function<void(const std::string&)> report_event;
};

class FaultInjector {
 public:
  FaultInjector(const FaultEnvironment& environment, NodeId node);

  void run_steps();  // Blocks until the last step, or until the clock stops.
  const std::deque<ObservedFault>& get_faults() const { return faults_; }  // After run_steps().

 private:
  void schedule_event(const ScenarioEvent& event);
  // Records the period from before begin_fault() to before end_fault().
  void schedule_fault(const ScenarioEvent& event, FaultType type, const std::function<void()>& begin_fault,
                      const std::function<void()>& end_fault);
  void begin_outage(const ScenarioEvent& event);
  void end_outage();
  void begin_pause();
  void end_pause();
  Path get_snapshot_path(const ScenarioEvent& event) const;
  std::string get_event_label(const ScenarioEvent& event) const;
  void take_snapshot(const Path& destination);
  void replace_data(const ScenarioEvent& event);
  void corrupt_payload();

  FaultEnvironment environment_;
  const NodeConfig& node_;
  NodeProcess& process_;
  SplitMix64 random_;
  std::multimap<Duration, std::function<void()>> steps_;
  std::deque<ObservedFault> faults_;
  // Overlapping faults of one kind end together, with the last.
  int outage_count_ = 0;
  int pause_count_ = 0;
};

}  // namespace obt
