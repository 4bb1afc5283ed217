// The liveness check: once faults stop, every transfer becomes final and every store becomes empty.
#pragma once

#include "lab/simulator/simulated_client.h"

namespace obt {

class DrainMonitor {
 public:
  DrainMonitor(SimulationContext& context, SimulatedNodes& nodes, SimulatedClient& client)
      : context_(context), nodes_(nodes), client_(client) {}

  void decommission_destroyed_nodes();  // As an operator would, after some time.
  // As an operator would, abandons transfers that stay failed. Adds a violation if one need not have failed.
  void abandon_failed_transfers();
  std::optional<std::string> find_pending_transfer() const;
  std::optional<std::string> find_stored_data() const;

 private:
  void audit_failure(const TransferStatus& status);
  bool could_faults_destroy(const TransferStatus& status) const;

  SimulationContext& context_;
  SimulatedNodes& nodes_;
  SimulatedClient& client_;
  std::map<std::pair<NodeId, TransferId>, Duration> failure_times_;
  std::set<NodeId> nodes_with_gaps_;
  std::set<NodeId> decommissioned_nodes_;
};

}  // namespace obt
