// A scenario's nodes as running processes, behind the link emulator.
#pragma once

#include <deque>

#include "programs/lab/runner/interrupt_monitor.h"
#include "programs/lab/runner/lab_network.h"
#include "programs/lab/runner/node_process.h"
#include "programs/lab/runner/run_clock.h"

namespace obt {

class LabCluster {
 public:
  // Writes the configuration, keys and shards, and returns once every node is ready, shortly before time 0.
  LabCluster(const Scenario& scenario, const RunDirectory& directory, const InterruptMonitor& interrupts);

  const ClusterConfig& get_config() const { return config_; }
  const RunDirectory& get_directory() const { return directory_; }
  const RunOrigin& get_origin() const { return origin_; }
  NodeProcess& get_process(NodeId id) { return processes_.at(id - 1); }
  EmulatorStatistics stop_network() { return network_.stop_forwarding(); }
  std::map<NodeId, ResourceUsage> kill_processes();

 private:
  bool start_processes(const Scenario& scenario, Duration allowance, const InterruptMonitor& interrupts);
  void wait_until_ready(const NodeConfig& node, const InterruptMonitor& interrupts);

  const RunDirectory& directory_;
  ClusterConfig config_;
  LabNetwork network_;
  std::deque<NodeProcess> processes_;
  RunOrigin origin_;
};

}  // namespace obt
