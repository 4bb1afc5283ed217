#include "roles/common/command_executor.h"

namespace obt {

using enum CommandType;

CommandExecutor::CommandExecutor(Ledger& ledger, Catalog& catalog, StatusPublisher& statuses, CommandLog& log,
                                 Ledger::EntryHandler abandon_predecessors)
    : ledger_(ledger),
      catalog_(catalog),
      statuses_(statuses),
      log_(log),
      abandon_predecessors_(std::move(abandon_predecessors)) {
  statuses_.attribution_observers.add_observer(
      [this](TransferStatus& status) { status.abandoned_by = find_abandoning_token(status); });
}

void CommandExecutor::handle_final_status(const TransferStatus& status) {
  log_.erase_commands(status.id);
  if (successor_ids_.erase(status.id) > 0) log_pending_abandonments(status);
}

std::string CommandExecutor::find_abandoning_token(const TransferStatus& status) const {
  if (const LoggedCommand* command = log_.find_command(status.id, kAbandon)) return command->token_name;
  for (const TransferId& id : successor_ids_) {
    const LoggedCommand* command = log_.find_command(id, kAbandonPredecessors);
    const std::optional<TransferStatus> successor = catalog_.find_status(id);
    if (command != nullptr && successor && id != status.id &&
        successor->orbital_node == status.orbital_node && successor->direction == status.direction &&
        successor->stream == status.stream)
      return command->token_name;
  }
  return "";
}

void CommandExecutor::erase_commands(const TransferId& id) {
  log_.erase_commands(id);
  successor_ids_.erase(id);
}

void CommandExecutor::submit_command(const LoggedCommand& command, TransferStatus status,
                                     StatusCallback callback, ErrorCallback error_callback) {
  if (is_final(status.state))
    return ledger_.commit_changes(std::bind_front(std::move(callback), std::move(status)));
  log_.submit_command(command,
                      [this, command, status = std::move(status), callback = std::move(callback),
                       error_callback = std::move(error_callback)](const std::optional<Error>& error) {
                        error ? error_callback(*error) : reply_to_command(command, status, callback);
                      });
}

void CommandExecutor::apply_commands(TransferStatus& status) const {
  const CustodyEntry* entry = ledger_.find_entry(status.id);
  if (const std::optional<PriorityRegister> logged = log_.find_priority(status.id);
      logged && (entry == nullptr || entry->requested_priority))
    status.priority = logged->priority;
  if (entry != nullptr || log_.find_command(status.id, kAbandon) == nullptr ||
      status.reason.code == ReasonCode::kAbandonmentRequested)
    return;
  status.state = TransferState::kQueued;

  status.reason = {ReasonCode::kAbandonmentRequested, std::string(kAbandonmentReason)};
}

// A gateway that reads the log later cannot derive the predecessors of a final pull.
void CommandExecutor::log_pending_abandonments(const TransferStatus& successor) {
  if (successor.direction != Direction::kPull || successor.state == TransferState::kVisible) return;
  for (const CustodyEntry* entry : ledger_.list_entries(successor.orbital_node)) {
    if (entry->direction == Direction::kPull && entry->id != successor.id &&
        entry->is_abandonment_requested && !entry->is_closed() && entry->manifest &&
        entry->manifest->stream == successor.stream && log_.find_command(entry->id, kAbandon) == nullptr)
      log_.submit_command({kAbandon, entry->id});
  }
}

void CommandExecutor::reply_to_command(const LoggedCommand& command, TransferStatus status,
                                       const StatusCallback& callback) {
  const CustodyEntry* entry = ledger_.find_entry(command.id);
  if (entry == nullptr && !catalog_.has_final_status(command.id)) {
    apply_commands(status);  // It is from the owner, which has yet to read the command.
    return callback(status);
  }
  const bool is_decidable =
      entry != nullptr &&
      (entry->direction == Direction::kPush ? entry->manifest || status.state == TransferState::kFailed
                                            : status.reason.code == ReasonCode::kNodeDecommissioned);
  if (command.type == kAbandon && is_decidable) return statuses_.reply_when_final(command.id, callback);
  statuses_.reply_when_durable(command.id, callback);
}

void CommandExecutor::handle_logged_commands(const std::vector<TransferId>& ids) {
  for (const TransferId& id : ids) {
    if (log_.find_command(id, kAbandonPredecessors) != nullptr) successor_ids_.insert(id);
    CustodyEntry* entry = ledger_.find_entry(id);
    if (entry == nullptr) continue;
    statuses_.schedule_update(id);
    update_entry(*entry);
  }
  catalog_.load_statuses(ids, [this, ids] {
    for (const TransferId& id : ids) {
      if (catalog_.has_final_status(id)) erase_commands(id);
    }
  });
}

void CommandExecutor::update_entry(CustodyEntry& entry) {
  const auto take_new_command = [&](CommandType type) -> const LoggedCommand* {
    const LoggedCommand* command = log_.find_command(entry.id, type);
    if (command == nullptr || !applied_nonces_.edit(entry).insert(command->nonce).second) return nullptr;
    ledger_.save_entry(entry);
    ledger_.raise_event(entry, EntryEvent::kRequestChanged);
    return command;
  };
  if (take_new_command(kAbandon) != nullptr) entry.is_abandonment_requested = true;
  update_priority(entry);
  if (entry.manifest && take_new_command(kAbandonPredecessors) != nullptr) abandon_predecessors_(entry);
}

// The log's priority is requested for as long as it is newer than the manifest's.
void CommandExecutor::update_priority(CustodyEntry& entry) {
  const std::optional<PriorityRegister> logged = log_.find_priority(entry.id);
  const bool is_requested =
      logged && (!entry.manifest || logged->is_newer_than(get_priority_register(*entry.manifest)));
  const PriorityRegister request = is_requested ? *logged : PriorityRegister();
  const std::optional<std::int32_t> requested_priority =
      is_requested ? std::optional(request.priority) : std::nullopt;
  if (requested_priority != entry.requested_priority || request.version != entry.priority_version ||
      request.revision != entry.priority_revision) {
    entry.requested_priority = requested_priority;
    entry.priority_version = request.version;
    entry.priority_revision = request.revision;
    ledger_.save_entry(entry);
    ledger_.raise_event(entry, EntryEvent::kRequestChanged);
  }
  if (!entry.manifest || entry.is_closed()) return;
  const std::int32_t priority = requested_priority.value_or(entry.manifest->priority);
  const std::int32_t previous_priority =
      std::exchange(entry.listed_priority, priority).value_or(logged ? logged->priority : priority);
  if (is_requested || priority == previous_priority || (logged && priority == logged->priority)) return;
  log_.submit_command({.type = kRecordPriority,
                       .id = entry.id,
                       .priority = priority,
                       .priority_version = entry.manifest->priority_version,
                       .manifest_revision = entry.manifest->revision});
}

}  // namespace obt
