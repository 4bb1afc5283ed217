// One scenario under way on real processes: its cluster, workload, faults and observers.
#pragma once

#include <future>

#include "programs/lab/analysis/report.h"
#include "programs/lab/runner/bucket_watcher.h"
#include "programs/lab/runner/fault_injector.h"
#include "programs/lab/runner/workload.h"

namespace obt {

struct RunProgress {
  std::size_t open_contact_count = 0;
  std::size_t submitted_count = 0;
  std::size_t visible_count = 0;
  std::uint64_t visible_bytes = 0;
  bool is_complete = false;  // Every row is visible, refused or abandoned.
};

struct RunResult {
  Report report;
  EmulatorStatistics emulator;
};

// Use it from one thread. The destructor stops the run and kills its processes.
class ScenarioRun {
 public:
  using EventHandler =
      std::function<void(Duration time, const std::string& text)>;  // Called from any thread.

  // Returns when every node is ready.
  ScenarioRun(const Scenario& scenario, const RunDirectory& directory, const InterruptMonitor& interrupts,
              EventHandler handle_event);
  ~ScenarioRun() { clock_.stop_run(); }

  const ClusterConfig& get_config() const { return cluster_.get_config(); }
  Duration get_time() const { return clock_.get_time(); }
  RunProgress get_progress() const;
  // Reports nodes that exited by themselves, and rethrows the failure of a task.
  void check_processes();
  bool is_finished() const;  // duration_s has passed, and the run is complete or drain_s has passed too.
  RunResult finish_run();

 private:
  void start_task(std::function<void()> task);
  void start_fault_injectors();
  void join_tasks();
  std::set<std::size_t> get_visible_rows() const;
  std::set<TransferId> list_visible_ids() const;
  void collect_traces(Observation& observation);

  const Scenario& scenario_;
  const InterruptMonitor& interrupts_;
  EventHandler handle_event_;
  LabCluster cluster_;
  RunClock clock_;
  VisibilityWatcher watcher_;
  std::optional<BucketWatcher> bucket_watcher_;
  Workload workload_;
  std::map<NodeId, FaultInjector> fault_injectors_;
  std::vector<ObservedFault> unexpected_crashes_;
  std::vector<Violation> crash_violations_;
  std::vector<std::future<void>> tasks_;
};

}  // namespace obt
