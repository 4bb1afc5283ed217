// The operator and the users after the faults have stopped. They do only what the limits of docs/promises.md
// require, and each thing once, so that they hide no stall.
#pragma once

#include "programs/lab/simulator/publication_monitor.h"
#include "programs/lab/simulator/simulated_client.h"

namespace obt {

class DrainMonitor {
 public:
  DrainMonitor(SimulationContext& context, SimulatedNodes& nodes, SimulatedClient& client,
               PublicationMonitor& publications)
      : context_(context), nodes_(nodes), client_(client), publications_(publications) {}

  void run_due_actions();
  std::optional<std::string> find_pending_transfer() const;

 private:
  void free_full_inboxes();
  void decommission_destroyed_nodes();
  void abandon_failed_transfers();  // Adds a violation if one need not have failed.
  void abandon_missing_deltas();
  void record_taken_files();
  void audit_failure(const TransferStatus& status);
  void audit_gap(const TransferStatus& successor);

  SimulationContext& context_;
  SimulatedNodes& nodes_;
  SimulatedClient& client_;
  PublicationMonitor& publications_;
  std::map<std::pair<NodeId, TransferId>, Duration> failure_times_;
  std::set<TransferId> abandoned_deltas_;
  std::set<NodeId> nodes_with_gaps_;
  std::set<NodeId> decommissioned_nodes_;
};

}  // namespace obt
