// The simulated user who restores published pushes to orbit.
#pragma once

#include "programs/lab/simulator/publication_monitor.h"
#include "programs/lab/simulator/simulated_client.h"

namespace obt {

// Whether a fault or a deletion has hit the row's published file, or the records of the store.
bool may_lack_published_file(const SimulationContext& context, std::size_t row_index);

class RestoreClient {
 public:
  RestoreClient(SimulationContext& context, const SimulatedNodes& nodes, SimulatedClient& client,
                const PublicationMonitor& publications);

  bool is_finished() const { return pending_count_ == 0; }
  void check_outcomes() const;  // Call it once the fleet has drained.

 private:
  bool is_ticket_forgotten(std::size_t index) const;
  bool is_refused_without_ticket(const TransferId& id) const;
  bool is_position_unproven(std::size_t index) const;
  void request_restore(std::size_t index);
  void submit_restore(SimulatedNode& node, std::size_t index, const Submission& submission,
                      const SimulatedClient::Completion& completion);

  SimulationContext& context_;
  const SimulatedNodes& nodes_;
  SimulatedClient& client_;
  const PublicationMonitor& publications_;
  std::map<std::size_t, Period> request_periods_;
  std::size_t pending_count_ = 0;  // Of the requests without a reply.
  std::map<std::size_t, TransferStatus> replies_;
};

}  // namespace obt
