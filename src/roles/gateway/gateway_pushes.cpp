// GatewayRole's handlers for the events of a push. One that meets no fault takes this path:
//
// 1. BundleReceiver::handle_write_outcome() raises kRangesStored for each fragment. The ledger then calls
//    handle_entry_events(), which leads to PublicationDriver::submit_to_publisher().
// 2. StreamPublisher::notify_progress() schedules NodePublisher::update_node(). There, advance_staging()
//    starts a StagingTask, which decodes, verifies and writes the parts.
// 3. The task's result schedules update_node() again. It passes the staged files to
//    PublicationLog::append_batch(), which creates the intent, exposes them and creates the commit.
// 4. PublicationDriver::handle_outcome() stores the final status, and calls handle_push_outcome().
// 5. It then calls release_push(), which sends the final notices and leads to handle_entry_release(). For
//    another gateway's commit, ReleaseGate first reads the store.
#include "roles/gateway/gateway_role.h"

namespace obt {

void GatewayRole::handle_source_knowledge(CustodyEntry& entry) {
  failures_.evaluate_entry(entry);
  commands_.update_command(entry);
  statuses_.schedule_update(entry.id);
  if (entry.direction == Direction::kPull) agent_.ledger.raise_event(entry, EntryEvent::kRequestChanged);
}

void GatewayRole::handle_invalid_signature(NodeId custodian, CustodyEntry& entry) {
  survey_.handle_invalid_signature(entry);
  failures_.record_invalid_signature(custodian, entry);
}

void GatewayRole::handle_failure_change(CustodyEntry& entry) {
  publication_.handle_failure_change(entry);
  commands_.update_command(entry);
}

void GatewayRole::handle_space_blockage(const TransferId& id, const std::optional<Error>& error) {
  report_store_error(agent_.context.problems, "the payload of " + to_string(id), error);
  statuses_.schedule_updates();
  if (const CustodyEntry* entry = agent_.ledger.find_entry(id)) {
    handle_store_blockage(
        *entry, error ? std::optional(Reason{ReasonCode::kStoreUnavailable, error->what()}) : std::nullopt);
  }
}

// Another gateway removes the spilled ranges of a push that it has decided, if this one is silent.
void GatewayRole::confirm_corruption(const CustodyEntry& entry, const std::function<void()>& callback) {
  if (!is_payload_spilled(agent_.context.store, entry.id)) return callback();
  publication_.refresh_catalog(agent_.context.get_name(entry.orbital_node), [this, id = entry.id, callback] {
    catalog_.load_statuses({id}, [this, id, callback] {
      if (!publication_.has_outcome(id)) callback();
    });
  });
}

void GatewayRole::handle_discarded_ranges(const CustodyEntry& entry) {
  for (const auto& [peer, progress] : entry.peers) agent_.signals.schedule_signal(peer, entry.id);
}

void GatewayRole::handle_final_status(const TransferStatus& status) {
  executor_.handle_final_status(status);

  chains_.handle_status(status);
  spill_cleaner_.handle_outcome(status.id);
}

void GatewayRole::handle_push_outcome(const PublicationOutcome& outcome) {
  if (outcome.state == TransferState::kRecovered) recovered_files_.schedule_listing();
  bases_.handle_outcome(outcome);
}

std::optional<Receipt> GatewayRole::issue_receipt(const TransferStatus& status) {
  const NodeId node = status.orbital_node;
  if (!publication_.get_release_gate().has_valid_outcomes()) return std::nullopt;
  return archive_monitor_.get_receipt(status.direction == Direction::kPull && agent_.context.is_orbital(node)
                                          ? pulls_.get_log_key(node)
                                          : format_log_key(status.direction, agent_.context.get_name(node)));
}

}  // namespace obt
