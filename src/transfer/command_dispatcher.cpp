#include "transfer/command_dispatcher.h"

#include <ranges>

namespace obt {
namespace {

constexpr Duration kPostDelay = 20ms;
constexpr Duration kRepeatInterval = 3s;

}  // namespace

CommandDispatcher::CommandDispatcher(NodeContext& context, PeerTable& peers, MessageRouter& router,
                                     Ledger& ledger, FailureLookup find_failure)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      find_failure_(std::move(find_failure)) {
  ledger_.subscribe({EntryEvent::kManifestChanged, EntryEvent::kRequestChanged},
                    std::bind_front(&CommandDispatcher::update_command, this));
  ledger_.release_observers.add_observer(std::bind_front(&CommandDispatcher::remove_command, this));
  router_.add_handler<CommandList>(std::bind_front(&CommandDispatcher::handle_forwarded_commands, this));
}

void CommandDispatcher::update_command(CustodyEntry& entry) {
  if (entry.manifest && entry.requested_priority == entry.manifest->priority) {
    entry.requested_priority.reset();
    ledger_.save_entry(entry);
  }
  if (!find_command(entry)) return remove_command(entry);
  commanded_ids_[entry.orbital_node].insert(entry.id);
  post_timer_.arm_after(kPostDelay);
}

void CommandDispatcher::remove_command(const CustodyEntry& entry) {
  const auto ids = commanded_ids_.find(entry.orbital_node);
  if (ids != commanded_ids_.end() && ids->second.erase(entry.id) > 0 && ids->second.empty())
    commanded_ids_.erase(ids);
}

// The offer of a ground request carries its commands, until the node has adopted and signed it.
std::optional<TransferCommand> CommandDispatcher::find_command(const CustodyEntry& entry) const {
  if (!entry.manifest || entry.is_closed() || entry.manifest->signer != entry.orbital_node)
    return std::nullopt;
  const std::optional<Reason> failure = find_failure_(entry.id);
  const bool is_pull_abandonment = entry.direction == Direction::kPull && entry.is_abandonment_requested;
  if (!is_pull_abandonment && !entry.requested_priority && !failure) return std::nullopt;
  return TransferCommand{*entry.manifest, entry.is_abandonment_requested, entry.requested_priority, failure};
}

CommandList CommandDispatcher::list_commands(NodeId orbital_node) const {
  CommandList list;
  const auto ids = commanded_ids_.find(orbital_node);
  if (ids == commanded_ids_.end()) return list;
  for (const TransferId& id : ids->second | std::views::take(kMaximumCommandsPerMessage)) {
    if (std::optional<TransferCommand> command = find_command(*ledger_.find_entry(id)))
      list.commands.push_back(std::move(*command));
  }
  return list;
}

void CommandDispatcher::handle_forwarded_commands(const MessageOrigin& origin, const CommandList& list) {
  if (!context_.is_gateway(origin.node)) return;
  for (const TransferCommand& command : list.commands) {
    CustodyEntry* entry = ledger_.find_entry(command.manifest.id);
    if (entry == nullptr) continue;
    entry->is_abandonment_requested = entry->is_abandonment_requested || command.is_abandonment_requested;
    if (command.requested_priority) entry->requested_priority = command.requested_priority;
    ledger_.save_entry(*entry);
    ledger_.raise_event(*entry, EntryEvent::kRequestChanged);
  }
}

// Sends a changed list at once, an unchanged one rarely, and an empty one only to withdraw the last.
void CommandDispatcher::send_commands(NodeId orbital_node) {
  const CommandList list = list_commands(orbital_node);
  if (list.commands.empty()) {
    if (sent_lists_.erase(orbital_node) == 0) return;
  } else {
    auto& [sent_list, send_time] = sent_lists_[orbital_node];
    Bytes encoded_list = encode_tagged(list);
    if (sent_list == encoded_list && context_.get_time() - send_time < kRepeatInterval) return;
    sent_list = std::move(encoded_list);
    send_time = context_.get_time();
  }
  router_.send_message(orbital_node, list);
}

void CommandDispatcher::post_commands() {
  for (const NodeId orbital_node : commanded_ids_ | std::views::keys) {
    if (peers_.select_gateway(orbital_node) != context_.self) continue;
    if (router_.has_path(orbital_node)) {
      poster_.forget_message(orbital_node);
      send_commands(orbital_node);
    } else {
      poster_.post_message(orbital_node, list_commands(orbital_node));
    }
  }
  if (!commanded_ids_.empty()) post_timer_.arm_after(MailboxPoster::kRefreshInterval);
}

}  // namespace obt
