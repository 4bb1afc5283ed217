#include "transfer/gateway/command_dispatcher.h"

#include "status/status_text.h"

namespace obt {
namespace {

constexpr Duration kPostDelay = 20ms;
constexpr Duration kStationCheckInterval = 2s;  // The stations of the next contacts change as time passes.
constexpr Duration kPredecessorTimeout = 120s;
constexpr Duration kRepeatInterval = 3s;

}  // namespace

bool is_unadopted_order(const CustodyEntry& entry) {
  return entry.manifest && entry.manifest->signer != entry.orbital_node;
}

CommandDispatcher::CommandDispatcher(const RoleServices& services, StatusPublisher& statuses,
                                     SourceTracker& sources, const FailureDetector& failures)
    : agent_(services.agent),
      catalog_(services.catalog),
      statuses_(statuses),
      sources_(sources),
      failures_(failures) {
  agent_.ledger.change_observers.add_observer(std::bind_front(&CommandDispatcher::handle_change, this));
  agent_.ledger.release_observers.add_observer([this](const CustodyEntry& entry) {
    estimated_bookings_.erase(entry.id);
    known_commands_.erase(entry.id);
  });
  agent_.router.add_handler<CommandList>(
      std::bind_front(&CommandDispatcher::handle_forwarded_commands, this));
  sources.report_observers.add_observer(std::bind_front(&CommandDispatcher::send_to_node_in_contact, this));
  // A restarted station has lost its mailbox, and another gateway may have become the owner.
  agent_.peers.contact_observers.add_observer([this](NodeId peer, ContactState) {
    for (auto& [orbital_node, stations] : posted_stations_) {
      if (stations.contains(peer) || agent_.context.is_gateway(peer)) changed_nodes_.insert(orbital_node);
    }
  });
}

std::optional<TransferId> CommandDispatcher::find_last_order(NodeId orbital_node,
                                                             std::string_view stream) const {
  std::optional<TransferId> last_id;
  for (const CustodyEntry* entry : agent_.ledger.list_entries(orbital_node)) {
    if (entry->manifest && entry->manifest->signer == agent_.context.self &&
        entry->manifest->stream == stream)
      last_id = entry->id;
  }
  return last_id;
}

bool CommandDispatcher::is_lost_pull(const CustodyEntry& entry) const {
  return entry.direction == Direction::kPull && entry.manifest &&
         sources_.get_knowledge(entry.id).is_orphaned;
}

bool CommandDispatcher::has_unknown_predecessor(const CustodyEntry& entry) const {
  const std::optional<TransferId>& predecessor_id = entry.manifest->predecessor;
  if (!predecessor_id || agent_.context.policy->is_released(*predecessor_id)) return false;
  const CustodyEntry* predecessor = agent_.ledger.find_entry(*predecessor_id);
  return predecessor == nullptr || !predecessor->manifest;
}

// Requests can overtake each other. The earlier one never comes if the only disk that held it is lost.
bool CommandDispatcher::awaits_predecessor(const CustodyEntry& entry) const {
  return has_unknown_predecessor(entry) && agent_.get_time() - entry.activity_time < kPredecessorTimeout;
}

std::optional<TransferCommand> CommandDispatcher::find_command(const CustodyEntry& entry) const {
  if (!entry.manifest || entry.is_closed() || entry.is_tentative) return std::nullopt;
  const std::optional<std::string> failure = failures_.find_failure(entry.id);
  const bool is_pull_command =
      entry.direction == Direction::kPull && (entry.is_abandonment_requested || is_unadopted_order(entry) ||
                                              sources_.get_knowledge(entry.id).is_orphaned);
  if (!is_pull_command && !entry.requested_priority && !failure) return std::nullopt;
  TransferCommand command{*entry.manifest, entry.is_abandonment_requested, entry.requested_priority,
                          failure.value_or("")};
  if (is_lost_pull(entry) && !is_unadopted_order(entry) && has_unknown_predecessor(entry))
    command.failure = explain_lost_predecessor(*entry.manifest->predecessor);
  if (const Content* content = entry.find_content()) command.manifest.content = *content;
  return command;
}

CommandList CommandDispatcher::list_commands(NodeId orbital_node) const {
  CommandList list;
  std::set<std::string_view> blocked_streams;
  for (const CustodyEntry* entry : agent_.ledger.list_entries(orbital_node)) {
    if (list.commands.size() == kMaximumCommandsPerMessage) break;
    if (entry->direction == Direction::kPull && entry->manifest) {
      const bool needs_adoption = is_unadopted_order(*entry) || is_lost_pull(*entry);
      if ((needs_adoption || !sources_.is_confirmed(*entry)) && awaits_predecessor(*entry))
        blocked_streams.insert(entry->manifest->stream);
      if (needs_adoption && blocked_streams.contains(entry->manifest->stream)) continue;
    }
    if (std::optional<TransferCommand> command = find_command(*entry))
      list.commands.push_back(std::move(*command));
  }
  return list;
}

void CommandDispatcher::handle_change(CustodyEntry& entry) {
  if (entry.manifest && entry.requested_priority == entry.manifest->priority) {
    entry.requested_priority.reset();
    agent_.ledger.mark_changed(entry);
  }
  // A node that was rolled back repeats its request, and has forgotten the abandonment.
  if (entry.direction == Direction::kPull && catalog_.has_final_status(entry.id) &&
      catalog_.find_status(entry.id)->state == TransferState::kAbandoned) {
    entry.is_abandonment_requested = true;
  }
  const std::optional<TransferCommand> command = find_command(entry);
  if (!command) {
    known_commands_.erase(entry.id);
  } else if (Bytes encoded = encode_tagged(*command); known_commands_[entry.id] != encoded) {
    known_commands_[entry.id] = std::move(encoded);
    changed_nodes_.insert(entry.orbital_node);
    post_timer_.arm_after(kPostDelay);
  }
}

void CommandDispatcher::handle_forwarded_commands(const MessageOrigin& origin, const CommandList& list) {
  if (!agent_.context.is_gateway(origin.node)) return;
  for (const TransferCommand& command : list.commands) {
    CustodyEntry* entry = agent_.ledger.find_entry(command.manifest.id);
    if (entry == nullptr) continue;
    entry->is_abandonment_requested = entry->is_abandonment_requested || command.is_abandonment_requested;
    if (command.requested_priority) entry->requested_priority = command.requested_priority;
    agent_.ledger.mark_changed(*entry);
  }
}

// Sends a changed list at once, an unchanged one rarely, and an empty one only to withdraw the last.
void CommandDispatcher::send_to_node_in_contact(NodeId orbital_node) {
  const CommandList list = list_commands(orbital_node);
  if (list.commands.empty()) {
    if (sent_lists_.erase(orbital_node) == 0) return;
  } else {
    auto& [sent_list, send_time] = sent_lists_[orbital_node];
    Bytes encoded_list = encode_tagged(list);
    if (sent_list == encoded_list && agent_.get_time() - send_time < kRepeatInterval) return;
    sent_list = std::move(encoded_list);
    send_time = agent_.get_time();
  }
  agent_.router.send_message(orbital_node, list);
}

void CommandDispatcher::post_commands() {
  for (const auto& [orbital_node, stations] : posted_stations_) {
    if (stations != agent_.router.list_next_stations(orbital_node)) changed_nodes_.insert(orbital_node);
  }
  for (const NodeId orbital_node : std::exchange(changed_nodes_, {})) post_node_commands(orbital_node);
  if (!posted_stations_.empty()) post_timer_.arm_after(kStationCheckInterval);
}

void CommandDispatcher::post_node_commands(NodeId orbital_node) {
  const CommandList list = list_commands(orbital_node);
  if (list.commands.empty() || agent_.peers.select_gateway(orbital_node) != agent_.context.self) {
    posted_stations_.erase(orbital_node);
    return;
  }
  send_to_node_in_contact(orbital_node);
  agent_.router.post_message(orbital_node, list);
  PrefetchList prefetch_list{.orbital_node = orbital_node};
  for (const TransferCommand& command : list.commands) {
    const CustodyEntry& entry = *agent_.ledger.find_entry(command.manifest.id);
    if (is_unadopted_order(entry) && !entry.is_abandonment_requested) {
      prefetch_list.items.push_back({.id = entry.id, .ranges = entry.get_payload_range()});
    }
  }
  const std::set<NodeId>& stations = posted_stations_[orbital_node] =
      agent_.router.list_next_stations(orbital_node);
  for (const NodeId station : stations) agent_.router.send_message(station, prefetch_list);
  estimate_bookings(orbital_node);
}

void CommandDispatcher::estimate_bookings(NodeId orbital_node) {
  std::vector<TransferDemand> demands;
  for (const CustodyEntry* entry : agent_.ledger.list_entries(orbital_node)) {
    if (entry->direction != Direction::kPull || !entry->manifest || !entry->descriptor) continue;
    const std::optional<SourceStatus>& source_status = sources_.get_knowledge(entry->id).source_status;
    const std::uint64_t size_bytes = entry->descriptor->size_bytes;
    demands.push_back({entry->id, entry->manifest->stream, size_bytes,
                       subtract_saturating(size_bytes, source_status ? source_status->custody_bytes : 0),
                       entry->requested_priority.value_or(entry->manifest->priority),
                       entry->manifest->deadline,
                       source_status && source_status->deadline_status == DeadlineStatus::kOnTrack});
  }
  const std::unique_ptr<Scheduler> scheduler = create_scheduler(agent_.context.cluster, orbital_node);
  scheduler->set_plan(agent_.context.plan);
  for (const Booking& booking :
       scheduler->compute_schedule(agent_.get_wall_time(), Direction::kPull, demands).bookings) {
    estimated_bookings_[demands[booking.demand_index].id] = booking;
    statuses_.schedule_update(demands[booking.demand_index].id);
  }
}

Booking CommandDispatcher::get_estimated_booking(const TransferId& id) const {
  const auto booking = estimated_bookings_.find(id);
  return booking == estimated_bookings_.end() ? Booking{} : booking->second;
}

}  // namespace obt
