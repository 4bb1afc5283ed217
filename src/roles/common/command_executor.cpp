#include "roles/common/command_executor.h"

#include "roles/common/command_checks.h"

namespace obt {

using enum CommandType;

CommandExecutor::CommandExecutor(const PeerTable& peers, MessageRouter& router, Ledger& ledger,
                                 Catalog& catalog, StatusPublisher& statuses, CommandLog& log)
    : peers_(peers), router_(router), ledger_(ledger), catalog_(catalog), statuses_(statuses), log_(log) {
  ledger_.subscribe({EntryEvent::kCreated, EntryEvent::kManifestChanged},
                    std::bind_front(&CommandExecutor::update_entry, this));
  log_.transfer_observers.add_observer(std::bind_front(&CommandExecutor::handle_logged_commands, this));
  log_.append_observers.add_observer(std::bind_front(&CommandExecutor::notify_gateways, this));
  statuses_.attribution_observers.add_observer(
      [this](TransferStatus& status) { status.abandoned_by = find_abandoning_token(status); });
  statuses_.final_observers.add_observer([this](const TransferStatus& status) {
    log_.erase_commands(status.id);
    if (successor_ids_.erase(status.id) > 0) log_pending_abandonments(status);
  });
  router_.add_handler<CommandList>([this](const MessageOrigin& origin, const CommandList&) {
    if (peers_.get_open_gateways().contains(origin.node)) log_.schedule_read();
  });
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

void CommandExecutor::submit_command(const LoggedCommand& command, StatusCallback callback,
                                     ErrorCallback error_callback) {
  const CustodyEntry* entry = ledger_.find_entry(command.id);
  const std::optional<TransferStatus> status =
      entry != nullptr ? statuses_.describe_entry(*entry) : catalog_.find_status(command.id);
  if (status && is_final(status->state) && command.type == kAbandonPredecessors)
    require_no_predecessors(catalog_, *status);
  if (!status || is_final(status->state))
    return statuses_.reply_when_durable(command.id, std::move(callback));
  log_.submit_command(command,
                      [this, command, status, callback = std::move(callback),
                       error_callback = std::move(error_callback)](const std::optional<Error>& error) {
                        error ? error_callback(*error) : reply_to_command(command, *status, callback);
                      });
}

void CommandExecutor::apply_commands(TransferStatus& status) const {
  const CustodyEntry* entry = ledger_.find_entry(status.id);
  const LoggedCommand* confirmation = log_.find_command(status.id, kConfirmPriority);
  if (const LoggedCommand* command = log_.find_command(status.id, kSetPriority);
      command != nullptr && (entry == nullptr || entry->requested_priority)) {
    status.priority = command->priority;
  } else if (confirmation != nullptr && entry != nullptr && entry->manifest &&
             entry->manifest->revision < confirmation->confirmed_revision &&
             status.priority == entry->manifest->priority) {
    status.priority = confirmation->priority;
  }
  if (entry != nullptr || log_.find_command(status.id, kAbandon) == nullptr ||
      status.reason.code == ReasonCode::kAbandonmentRequested)
    return;
  status.state = TransferState::kQueued;
  status.awaits_ticket = false;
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
    // The status is mirrored from the owner, which has yet to read the command.
    status = catalog_.find_status(command.id).value_or(status);
    apply_commands(status);
    if (catalog_.find_status(command.id)) catalog_.set_status(status);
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
    if (entry->requested_priority && log_.find_command(id, kSetPriority) == nullptr) {
      // A restored log may lack the command, which is then appended again.
      const LoggedCommand* confirmation = log_.find_command(id, kConfirmPriority);
      if (confirmation == nullptr || confirmation->confirmed_nonce != entry->priority_nonce)
        applied_commands_.edit(*entry).nonces.erase(entry->priority_nonce);
      confirm_priority(*entry);
    }
    statuses_.schedule_update(id);
    update_entry(*entry);
  }
  catalog_.load_statuses(ids, [this, ids] {
    for (const TransferId& id : ids) {
      if (!catalog_.has_final_status(id)) continue;
      log_.erase_commands(id);
      successor_ids_.erase(id);
    }
  });
}

void CommandExecutor::update_entry(CustodyEntry& entry) {
  const auto take_new_command = [&](CommandType type) -> const LoggedCommand* {
    const LoggedCommand* command = log_.find_command(entry.id, type);
    if (command == nullptr || !applied_commands_.edit(entry).nonces.insert(command->nonce).second)
      return nullptr;
    ledger_.save_entry(entry);
    ledger_.raise_event(entry, EntryEvent::kRequestChanged);
    return command;
  };
  if (take_new_command(kAbandon) != nullptr) entry.is_abandonment_requested = true;
  if (const LoggedCommand* command = take_new_command(kSetPriority)) {
    entry.requested_priority = command->priority;
    entry.priority_nonce = command->nonce;
    applied_commands_.edit(entry).manifest_revision = entry.get_manifest_revision();
    applied_commands_.edit(entry).set_last_priority({command->nonce, command->priority});
  }
  if (const LoggedCommand* command = take_new_command(kConfirmPriority);
      command != nullptr && log_.find_command(entry.id, kSetPriority) == nullptr &&
      command->confirmed_revision > 0)
    applied_commands_.edit(entry).set_last_priority(
        {command->confirmed_nonce, command->priority, command->confirmed_revision});
  if (entry.manifest) repeat_lost_priority(entry);
  // A node of release 0.3.0 returns no nonce. An equal priority alone is no confirmation, because an earlier
  // command may still be on its way to the node.
  const bool is_confirmed =
      entry.requested_priority && entry.manifest &&
      (entry.manifest->priority_nonce != 0
           ? entry.manifest->priority_nonce == entry.priority_nonce
           : entry.manifest->revision > applied_commands_.get(entry.id).manifest_revision &&
                 entry.requested_priority == entry.manifest->priority);
  if (is_confirmed) confirm_priority(entry);
  if (entry.manifest && take_new_command(kAbandonPredecessors) != nullptr)
    predecessor_observers.notify_observers(entry);
}

// A node can sign a newer revision that lacks a command which it had confirmed: after a rollback, or if a
// gateway that lags behind the log has repeated an earlier command.
void CommandExecutor::repeat_lost_priority(CustodyEntry& entry) {
  const Manifest& manifest = *entry.manifest;
  const std::uint64_t nonce = manifest.priority_nonce;
  if (nonce == 0 && !applied_commands_.get(entry.id).has_signed_nonce) return;
  AppliedCommands& applied = applied_commands_.edit(entry);
  applied.has_signed_nonce = true;
  const PriorityCommand& last = applied.last_priority;
  const bool is_newer_revision =
      last.nonce == 0 || (last.signed_revision && manifest.revision > *last.signed_revision);
  const bool is_unread_command =
      nonce != 0 && applied.priority_nonces.insert(nonce).second && is_newer_revision;
  if (nonce == last.nonce || is_unread_command) {
    applied.set_last_priority({nonce, manifest.priority, manifest.revision});
  } else if (is_newer_revision && !entry.requested_priority) {
    entry.requested_priority = last.priority;
    entry.priority_nonce = last.nonce;
    ledger_.raise_event(entry, EntryEvent::kRequestChanged);
  }
}

// Without the record, a gateway that reads the log later would undo a newer change that was made in orbit.
void CommandExecutor::confirm_priority(CustodyEntry& entry) {
  entry.requested_priority.reset();
  ledger_.save_entry(entry);
  ledger_.raise_event(entry, EntryEvent::kRequestChanged);
  if (const LoggedCommand* command = log_.find_command(entry.id, kSetPriority)) {
    log_.submit_command({.type = kConfirmPriority,
                         .id = entry.id,
                         .priority = command->priority,
                         .confirmed_nonce = command->nonce,
                         .confirmed_revision = entry.get_manifest_revision()});
  }
}

void CommandExecutor::notify_gateways() {
  for (const NodeId gateway : peers_.get_open_gateways()) router_.send_message(gateway, CommandList());
}

}  // namespace obt
