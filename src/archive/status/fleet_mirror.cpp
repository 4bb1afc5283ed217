#include "archive/status/fleet_mirror.h"

namespace obt {
namespace {

constexpr Duration kSendInterval = 500ms;
// Problems also appear and clear without any transfer.
constexpr Duration kIdleSendInterval = 10s;
constexpr Duration kProblemSendInterval = 1s;
// By then a status has reached another gateway's disk, or the contact with that gateway has closed.
constexpr Duration kDeliveryTimeout = 5s;
constexpr Duration kMirrorAuditInterval = 10s;
constexpr std::size_t kStatusesPerMessage = 32;
constexpr std::size_t kEventsPerPage = 1024;
constexpr std::size_t kMaximumRefusalBytes = 4 * kKibibyte;

// A transfer that is refused at its submission reaches no log.
bool is_logged(const TransferStatus& status) {
  return is_final(status.state) && status.state != TransferState::kRefused;
}

}  // namespace

FleetMirror::FleetMirror(NodeContext& context, const PeerTable& peers, MessageRouter& router, Ledger& ledger,
                         const StorageMonitor& storage, ClaimAuditor& auditor, Catalog& catalog,
                         StatusPublisher& statuses, StatusEditor apply_commands)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      storage_(storage),
      auditor_(auditor),
      catalog_(catalog),
      statuses_(statuses),
      apply_commands_(std::move(apply_commands)) {
  for (const NodeId gateway : context_.cluster.list_nodes(Role::kArchive)) record_backlog(gateway);
}

void FleetMirror::schedule_summary() { send_timer_.arm_after(kSendInterval); }

// A signal does not distinguish a push without a manifest from an unknown one, so its status is repeated.
void FleetMirror::handle_gateway_query(const CustodyQuery& query) {
  for (const TransferId& id : query.ids) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (entry == nullptr || entry->get_manifest_revision() != 0) continue;
    if (const std::optional<TransferStatus> status = catalog_.find_status(id)) schedule_status(*status);
  }
}

void FleetMirror::schedule_status(const TransferStatus& status) {
  if (context_.get_time() - sample_time_ > kDeliveryTimeout) {
    sample_time_ = context_.get_time();
    delivered_cursor_ = std::exchange(sampled_cursor_, catalog_.get_last_serial());
  }
  if (peers_.get_open_gateways().empty() || peers_.select_gateway(status.orbital_node) != context_.self)
    return;
  unsent_ids_.insert(status.id);
  send_timer_.arm_after(kSendInterval);
}

void FleetMirror::send_status_lists(NodeId gateway, std::span<const TransferStatus> statuses) {
  StatusList list;
  ManifestList requests;
  const auto send_lists = [&] {
    if (!requests.manifests.empty()) router_.send_message(gateway, std::exchange(requests, {}));
    if (!list.statuses.empty()) router_.send_message(gateway, std::exchange(list, {}));
  };
  for (const TransferStatus& status : statuses) {
    if (!is_logged(status)) list.statuses.push_back(status);
    // A mirrored status does not survive a restart, and the gateway's ground requests must follow this pull.
    const CustodyEntry* entry = status.awaits_ticket ? ledger_.find_entry(status.id) : nullptr;
    if (entry != nullptr && entry->manifest && !entry->is_closed())
      requests.manifests.push_back(*entry->manifest);
    if (list.statuses.size() == kStatusesPerMessage) send_lists();
  }
  send_lists();
}

void FleetMirror::record_backlog(NodeId gateway) {
  EventBacklog& backlog = backlogs_.try_emplace(gateway, EventBacklog{delivered_cursor_}).first->second;
  const std::optional<MonotonicTime> send_time = std::exchange(backlog.send_time, std::nullopt);
  if (send_time && context_.get_time() - *send_time > kDeliveryTimeout)
    backlog.after_cursor = delivered_cursor_;
}

void FleetMirror::send_backlog(NodeId gateway) {
  EventBacklog& backlog = backlogs_[gateway];
  if (backlog.send_time) return;
  backlog.send_time = context_.get_time();
  for (std::uint64_t cursor = backlog.after_cursor;;) {
    std::vector<TransferStatus> statuses;
    for (StatusRecord& event : catalog_.list_recent_events(cursor, kEventsPerPage)) {
      cursor = event.serial;
      statuses.push_back(std::move(event.status));
    }
    if (statuses.empty()) return;
    send_status_lists(gateway, statuses);
  }
}

void FleetMirror::send_statuses() {
  std::vector<TransferStatus> statuses;
  for (const TransferId& id : std::exchange(unsent_ids_, {})) {
    if (std::optional<TransferStatus> status = catalog_.find_status(id))
      statuses.push_back(std::move(*status));
  }
  for (const NodeId gateway : peers_.get_open_gateways()) {
    send_backlog(gateway);
    send_status_lists(gateway, statuses);
    const NodeReport report{storage_.summarize_node()};
    router_.send_message(gateway, report);
    send_timer_.arm_after(report.summary.problems.empty() ? kIdleSendInterval : kProblemSendInterval);
  }
}

void FleetMirror::handle_status_list(const MessageOrigin& origin, const StatusList& list) {
  for (TransferStatus status : list.statuses) {
    if (!context_.is_orbital(status.orbital_node)) continue;
    const CustodyEntry* entry = ledger_.find_entry(status.id);
    const bool is_from_owner = peers_.select_gateway(status.orbital_node) == origin.node;
    if (is_from_owner) unconfirmed_ids_.erase(status.id);
    if (!is_final(status.state)) {
      if (entry != nullptr) status.idempotency_key = entry->idempotency_key;
      apply_commands_(status);
      if (is_from_owner) catalog_.set_status(std::move(status));
      audit_timer_.arm_after(kMirrorAuditInterval);
    } else if (entry == nullptr && status.final_time && !is_logged(status)) {
      if (context_.is_gateway(origin.node)) statuses_.publish_final_status(status, *status.final_time);
      if (origin.node == status.orbital_node && status.state == TransferState::kRefused)
        record_refusal(std::move(status));
    }
  }
}

void FleetMirror::record_refusal(TransferStatus status) {
  status.idempotency_key.clear();
  if (encode_tagged(status).size() > kMaximumRefusalBytes) return;
  statuses_.publish_final_status(status, *status.final_time);
  statuses_.reply_when_durable(status.id, [this](const TransferStatus& recorded) {
    statuses_.send_final_notice(recorded.orbital_node, recorded.id);
  });
}

void FleetMirror::handle_gateway_contact(NodeId gateway, ContactState state) {
  if (state != ContactState::kOpen) record_backlog(gateway);
  std::vector<PayloadDescriptor> pending_transfers;  // A visitor must not call the catalog.
  catalog_.visit_pending_statuses([&](const TransferStatus& status) {
    pending_transfers.push_back({status.id, status.orbital_node, status.direction});
  });
  std::map<NodeId, std::vector<TransferId>> queries;
  for (const PayloadDescriptor& transfer : pending_transfers) {
    const NodeId owner = peers_.select_gateway(transfer.orbital_node);
    if (owner != context_.self) {
      queries[owner].push_back(transfer.id);
    } else if (is_mirrored_only(transfer.id)) {
      inherited_ids_[transfer.orbital_node].insert(transfer.id);
    } else {
      unsent_ids_.insert(transfer.id);
    }
  }
  for (const auto& [recipient, ids] : queries) auditor_.send_query(recipient, ids);
  send_timer_.arm_after(kSendInterval);
}

// The owner may have lost a transfer with its disk, or a restored store its outcome, and no event shows that.
void FleetMirror::audit_mirrored_statuses() {
  if (unaudited_ids_.empty()) {
    std::erase_if(unconfirmed_ids_, [this](const TransferId& id) { return !is_mirrored_only(id); });
    catalog_.visit_pending_statuses([this](const TransferStatus& status) {
      if (ledger_.find_entry(status.id) == nullptr) unaudited_ids_.push_back(status.id);
    });
  }
  if (!unaudited_ids_.empty()) audit_timer_.arm_after(kMirrorAuditInterval);
  std::map<NodeId, std::vector<TransferId>> queries;
  for (std::size_t count = 0; count < kMaximumIdsPerMessage && !unaudited_ids_.empty(); ++count) {
    const TransferId id = unaudited_ids_.back();
    unaudited_ids_.pop_back();
    if (!is_mirrored_only(id)) continue;
    const NodeId orbital_node = catalog_.find_status(id)->orbital_node;
    if (const NodeId owner = peers_.select_gateway(orbital_node); owner == context_.self) {
      inherited_ids_[orbital_node].insert(id);
    } else {
      queries[owner].push_back(id);
    }
  }
  for (const auto& [owner, ids] : queries) auditor_.send_query(owner, ids);
}

void FleetMirror::query_inherited_transfers(NodeId orbital_node) {
  const auto inherited = inherited_ids_.find(orbital_node);
  if (inherited == inherited_ids_.end()) return;
  std::erase_if(inherited->second, [this](const TransferId& id) { return !is_mirrored_only(id); });
  std::vector ids(inherited->second.begin(), inherited->second.end());
  ids.resize(std::min(ids.size(), kAuditedIdsPerReport));
  auditor_.send_query(orbital_node, ids);
}

// A queried node sends a final notice for each transfer that has ended. One that it does not know was lost.
void FleetMirror::erase_unknown_transfers(NodeId node, const CustodySignal& signal) {
  for (const Holding& holding : signal.holdings) {
    if (holding.is_released || holding.manifest_revision != 0 || !is_mirrored_only(holding.id)) continue;
    const TransferStatus status = *catalog_.find_status(holding.id);
    if (node != status.orbital_node && node != peers_.select_gateway(status.orbital_node)) continue;
    const bool may_lack_manifest =
        node != status.orbital_node && status.direction == Direction::kPush && !status.content;
    if (!may_lack_manifest || !unconfirmed_ids_.insert(holding.id).second) catalog_.erase_status(holding.id);
  }
}

bool FleetMirror::is_mirrored_only(const TransferId& id) const {
  return ledger_.find_entry(id) == nullptr && !catalog_.has_final_status(id) && catalog_.find_status(id);
}

}  // namespace obt
