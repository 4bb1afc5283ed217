#include "node/gateway_role.h"

namespace obt {
namespace {

constexpr Duration kReopeningDelay = 2s;
constexpr Duration kForwardedCommandTimeout = 5s;
constexpr Duration kForwardedCommandPollInterval = 50ms;

}  // namespace

GatewayRole::GatewayRole(const RoleServices& services, Archive& archive)
    : agent_(services.agent),
      catalog_(services.catalog),
      archive_monitor_(*services.archive_monitor),
      shards_(agent_, replies_, demands_, archive),
      sources_(services),
      publication_(services, archive, statuses_, sources_, failures_, collector_),
      commands_(services, statuses_, sources_, failures_),
      mirror_(services, statuses_, sources_) {
  agent_.ledger.change_observers.add_observer(std::bind_front(&GatewayRole::handle_change, this));
  agent_.peers.contact_observers.add_observer([this](NodeId peer, ContactState) {
    if (!agent_.context.is_gateway(peer)) return;
    const std::uint64_t key_generation = agent_.context.keys.get_generation();
    const bool have_keys_changed = std::exchange(signed_key_generation_, key_generation) != key_generation;
    for (auto& [id, entry] : agent_.ledger.get_entries()) {
      // The peer may still lack an order, and would reject it if its key has been retired since.
      if (have_keys_changed && entry.manifest && entry.manifest->signer == agent_.context.self)
        sign_manifest(*entry.manifest, agent_.context.self, agent_.context.keys);
      agent_.ledger.schedule_notification(entry);
    }
  });
  archive_monitor_.obstacle_observers.add_observer([this] { statuses_.schedule_updates(); });
}

void GatewayRole::submit_pull(NodeId orbital_node, const Submission& submission, StatusCallback callback) {
  if (!agent_.context.is_orbital(orbital_node)) {
    throw Error(ErrorCode::kInvalidArgument, "{} is not an orbital node",
                agent_.context.get_name(orbital_node));
  }
  Manifest request = factory_.create_manifest(orbital_node, Direction::kPull, submission);
  if (statuses_.reply_if_repeated(submission, callback)) return;
  request.predecessor = commands_.find_last_order(orbital_node, request.stream);
  sign_manifest(request, agent_.context.self, agent_.context.keys);
  CustodyEntry& entry = *agent_.ledger.ensure_entry(request.id, orbital_node, Direction::kPull);
  entry.idempotency_key = submission.idempotency_key;
  entry.submission_index = factory_.allocate_submission_index();
  agent_.ledger.merge_manifest(entry, request);
  agent_.ledger.commit_manifest(entry);
  shards_.resolve_request(entry, [this, orbital_node, id = entry.id, callback = std::move(callback)] {
    commands_.estimate_bookings(orbital_node);
    statuses_.reply_when_durable(id, callback);
  });
}

void GatewayRole::abandon_transfer(const TransferId& id, StatusCallback callback) {
  if (forward_to_owner(id, {.is_abandonment_requested = true}, callback)) return;
  if (CustodyEntry* entry = agent_.ledger.find_entry(id)) {
    entry->is_abandonment_requested = true;
    agent_.ledger.mark_changed(*entry);
    const bool is_decidable = entry->manifest || sources_.get_knowledge(id).is_orphaned;
    if (entry->direction == Direction::kPush && is_decidable)
      return statuses_.reply_when_final(id, std::move(callback));
  }
  statuses_.reply_when_durable(id, std::move(callback));
}

void GatewayRole::set_priority(const TransferId& id, std::int32_t priority, StatusCallback callback) {
  if (forward_to_owner(id, {.requested_priority = priority}, callback)) return;
  if (CustodyEntry* entry = agent_.ledger.find_entry(id)) {
    entry->requested_priority = priority;
    agent_.ledger.mark_changed(*entry);
  }
  statuses_.reply_when_durable(id, std::move(callback));
}

bool GatewayRole::forward_to_owner(const TransferId& id, TransferCommand command,
                                   const StatusCallback& callback) {
  const std::optional<TransferStatus> status = catalog_.find_status(id);
  if (!status || is_final(status->state) || get_gateway(status->orbital_node) == agent_.context.self)
    return false;
  command.manifest.id = id;
  agent_.router.send_message(get_gateway(status->orbital_node), CommandList{{command}});
  reply_when_applied(command, *status, agent_.get_time() + kForwardedCommandTimeout, callback);
  return true;
}

// Waits for the owner's mirrored status to show the command.
void GatewayRole::reply_when_applied(const TransferCommand& command, const TransferStatus& previous_status,
                                     MonotonicTime expiry, const StatusCallback& callback) {
  const TransferStatus status = catalog_.find_status(command.manifest.id).value_or(previous_status);
  const bool is_applied = command.requested_priority
                              ? status.priority == command.requested_priority
                              : status.reason.code == ReasonCode::kAbandonmentRequested;
  if (is_final(status.state) || is_applied || agent_.get_time() >= expiry) return callback(status);
  agent_.context.loop.schedule_callback(agent_.get_time() + kForwardedCommandPollInterval,
                                        [=, this] { reply_when_applied(command, status, expiry, callback); });
}

std::vector<NodeSummary> GatewayRole::list_summaries() const {
  std::vector<NodeSummary> summaries{summarize_storage(agent_.context, agent_.storage)};
  for (const auto& [node, summary] : sources_.get_summaries()) summaries.push_back(summary);
  return summaries;
}

void GatewayRole::handle_change(const CustodyEntry& entry) {
  for (const NodeId gateway : agent_.peers.get_open_gateways()) {
    if (is_manifest_recipient(entry, gateway)) agent_.get_flow(gateway).offer_entry(entry);
  }
}

// A gateway that is not the owner forwards, like any custodian. An order exists nowhere else until its node
// adopts it, so every gateway gets a copy.
bool GatewayRole::is_manifest_recipient(const CustodyEntry& entry, NodeId peer) const {
  return peer == get_gateway(entry.orbital_node) ||
         (is_unadopted_order(entry) && agent_.context.is_gateway(peer));
}

// A request that was still under way when its pull ended must not reopen it. A node that was rolled back
// repeats its request.
bool GatewayRole::admit_manifest(const Manifest& manifest) {
  if (!is_released(manifest.id) || is_final(manifest.state)) return true;
  return std::chrono::abs(agent_.get_wall_time() - *catalog_.find_status(manifest.id)->final_time) >
         kReopeningDelay;
}

const Manifest* GatewayRole::select_manifest(const CustodyEntry& entry, NodeId peer) const {
  if (!is_manifest_recipient(entry, peer)) return demands_.select_reply(entry, peer);
  return entry.get_progress(peer).claim.manifest_revision < entry.get_manifest_revision() ? &*entry.manifest
                                                                                          : nullptr;
}

IntervalSet GatewayRole::select_ranges(const CustodyEntry& entry, NodeId peer) const {
  if (entry.direction == Direction::kPull) {
    const bool is_served = entry.find_content() != nullptr && !entry.is_abandonment_requested;
    return is_served ? demands_.get_demanded_ranges(entry, peer) - entry.get_progress(peer).claim.ranges
                     : IntervalSet();
  }
  if (peer != get_gateway(entry.orbital_node)) return {};
  return agent_.ledger.get_held_ranges(entry) - entry.get_progress(peer).claim.ranges;
}

bool GatewayRole::read_external_fragment(const CustodyEntry& entry, Range range,
                                         const ReadCallback& callback) {
  if (entry.direction == Direction::kPull) shards_.read_fragment(entry, range, callback);
  return entry.direction == Direction::kPull;
}

}  // namespace obt
