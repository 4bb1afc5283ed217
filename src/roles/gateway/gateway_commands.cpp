// GatewayRole's handlers for an operator's commands. Any gateway logs a command, and the followers of its
// orbital node apply it.
#include "roles/common/command_checks.h"
#include "roles/gateway/gateway_role.h"

namespace obt {
namespace {

constexpr Duration kCommandReviewInterval = 10min;

}  // namespace

void GatewayRole::abandon_transfer(const Abandonment& request, StatusCallback callback,
                                   ErrorCallback error_callback) {
  submit_command({.type = CommandType::kAbandon, .id = request.id, .token_name = request.token_name},
                 std::move(callback), std::move(error_callback));
}

void GatewayRole::abandon_predecessors(const Abandonment& request, StatusCallback callback,
                                       ErrorCallback error_callback) {
  submit_command(
      {.type = CommandType::kAbandonPredecessors, .id = request.id, .token_name = request.token_name},
      std::move(callback), std::move(error_callback));
}

void GatewayRole::set_priority(const TransferId& id, std::int32_t priority, StatusCallback callback,
                               ErrorCallback error_callback) {
  submit_command({CommandType::kSetPriority, id, priority}, std::move(callback), std::move(error_callback));
}

void GatewayRole::submit_command(const LoggedCommand& command, StatusCallback callback,
                                 ErrorCallback error_callback) {
  const CustodyEntry* entry = agent_.ledger.find_entry(command.id);
  const std::optional<TransferStatus> status =
      entry != nullptr ? statuses_.describe_entry(*entry) : catalog_.find_status(command.id);
  if (status && get_gateway(status->orbital_node) == agent_.context.self) {
    FoundTransfer transfer{*status};
    responder_.add_command_fields(transfer);
    return log_command(command, transfer, std::move(callback), std::move(error_callback));
  }
  const auto handle_search = [=, this](const RpcResult<TransferSearch>& result) {
    const TransferSearch& search = result.reply;
    try {
      if (result.error) throw Error(*result.error);
      if (!search.transfers.contains(command.id))
        throw search.explain_absence(command.id, agent_.context.get_name(agent_.context.self));
      log_command(command, search.transfers.at(command.id), callback, error_callback);
    } catch (const Error& error) {
      error_callback(error);
    }
  };
  fleet_.find_transfers({.ids = {command.id}, .is_for_command = true}, handle_search);
}

void GatewayRole::log_command(LoggedCommand command, const FoundTransfer& transfer, StatusCallback callback,
                              ErrorCallback error_callback) {
  if (command.type == CommandType::kAbandonPredecessors) {
    require_position(transfer.status);
    if (transfer.predecessor_error) throw transfer.predecessor_error->to_error();
    command.last_ticket_number = transfer.last_ticket_number;
  }
  if (command.type == CommandType::kSetPriority) command.priority_version = transfer.priority_version;
  if (command.type != CommandType::kSetPriority) {
    try {
      store_mirror_.get_required_mirror();
    } catch (const Error& outage) {
      return error_callback(outage);
    }
    callback = store_mirror_.confirm_before_reply([] { return kCommandLogKey; }, std::move(callback),
                                                  error_callback);
  }
  executor_.submit_command(command, transfer.status, std::move(callback), std::move(error_callback));
}

// This gateway reads the outcomes of all pushes, but not those of all pulls.
void GatewayRole::erase_obsolete_commands() {
  command_review_timer_.arm_after(kCommandReviewInterval);
  TransferLookup lookup{.ids = command_log_.list_transfer_ids()};
  std::erase_if(lookup.ids, [this](const TransferId& id) { return agent_.ledger.find_entry(id) != nullptr; });
  fleet_.find_transfers(lookup, [this](const RpcResult<TransferSearch>& result) {
    for (const auto& [id, transfer] : result.reply.transfers) {
      if (transfer.status.direction == Direction::kPull && is_final(transfer.status.state) &&
          agent_.ledger.find_entry(id) == nullptr)
        executor_.erase_commands(id);
    }
  });
}

}  // namespace obt
