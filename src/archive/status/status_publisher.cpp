#include "archive/status/status_publisher.h"

#include <spdlog/spdlog.h>

#include "archive/status/link_reason.h"

namespace obt {
namespace {

constexpr Duration kUpdateDelay = 100ms;
constexpr Duration kFinalReplyTimeout = 3s;
constexpr Duration kBacklogUpdateInterval = 20ms;
constexpr std::size_t kUpdatesPerCallback = 128;  // Keeps each callback far shorter than a pacing burst.
constexpr Duration kMaximumDeadlineSleep = 60s;   // The wall clock may step.

// A push that is still refused after this time is listed again, so that the ground learns that it persists.
constexpr Duration kRefusalRepeatInterval = 3h;

bool is_same_refusal(const TransferStatus& left, const TransferStatus& right) {
  return left.name == right.name && left.content->size_bytes == right.content->size_bytes &&
         left.content->sha256 == right.content->sha256 && left.reason.code == right.reason.code;
}

// An orbital node keeps this reason after the contact, although the outage may have ended.
// It applies to all streams, and admission checks it separately during a contact.
bool is_relayed_gateway_outage(const NodeContext& context, const Reason& reason) {
  return context.is_orbital(context.self) &&
         std::ranges::any_of(context.cluster.list_nodes(Role::kArchive), [&](NodeId gateway) {
           return reason == explain_impaired_gateway(context.get_name(gateway));
         });
}

// Resets the fields that describe a pending transfer.
void clear_progress(TransferStatus& status) {
  status.reason = {};
  status.single_copy_bytes = 0;
  status.custodians.clear();
  status.blocking_predecessor.reset();
  status.eta.reset();
  status.deadline_status = DeadlineStatus::kNone;
  status.remote_update_time.reset();
}

}  // namespace

StatusPublisher::StatusPublisher(NodeContext& context, MessageRouter& router, Ledger& ledger,
                                 SignalSender& signals, Catalog& catalog, Describer describer)
    : context_(context),
      router_(router),
      ledger_(ledger),
      catalog_(catalog),
      describer_(std::move(describer)) {
  ledger_.subscribe(kSendEvents | EntryEvents{EntryEvent::kCreated, EntryEvent::kRequestChanged},
                    [this](const CustodyEntry& entry) { schedule_update(entry.id); });
  signals.released_holding_observers.add_observer(std::bind_front(&StatusPublisher::send_final_notice, this));
  // A retry that arrives right after a restart must find its idempotency key, before the role is ready.
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (!entry.manifest) continue;
    TransferStatus status = describe_manifest(*entry.manifest);
    status.idempotency_key = entry.idempotency_key;
    status.reason = {ReasonCode::kNodeStarting, "waiting for the node to finish starting"};
    catalog_.set_status(std::move(status));
    background_ids_.insert(id);
  }
  update_timer_.arm_after(0s);
}

void StatusPublisher::schedule_update(const TransferId& id) {
  stale_ids_.insert(id);
  update_timer_.arm_after(kUpdateDelay);
}

void StatusPublisher::schedule_background_update(const TransferId& id) {
  background_ids_.insert(id);
  update_timer_.arm_after(kUpdateDelay);
}

void StatusPublisher::erase_status(const TransferId& id) {
  std::optional<TransferStatus> status = catalog_.find_status(id);
  if (status) blocked_transfers_.erase({{status->orbital_node, status->direction, status->stream}, id});
  catalog_.erase_status(id);
}

TransferStatus StatusPublisher::describe_entry(const CustodyEntry& entry) const {
  TransferStatus status{.id = entry.id, .orbital_node = entry.orbital_node, .direction = entry.direction};
  if (entry.manifest) status = describe_manifest(*entry.manifest);
  if (const Content* content = entry.find_content()) status.content = *content;
  status.idempotency_key = entry.idempotency_key;
  status.priority = entry.requested_priority.value_or(status.priority);
  set_custodian(status, context_.self, ledger_.get_held_ranges(entry));
  // A station also claims the ranges that only its gateway holds, and marks them as evicted.
  for (const auto& [peer, progress] : entry.peers)
    set_custodian(status, peer, progress.claim.ranges - progress.claim.evicted);
  describer_(entry, status);
  if (auto reason = explain_missing_contact(context_, entry.orbital_node, status.reason.code))
    status.reason = std::move(*reason);
  if (has_unknown_duration(status.reason.code)) status.eta.reset();
  // The schedule accounts for a station's storage, and may meet the deadline through another station.
  const bool is_blocked =
      has_unknown_duration(status.reason.code) && status.reason.code != ReasonCode::kWaitingForStationStorage;
  if (is_blocked || status.state == TransferState::kFailed || is_behind_blocked_transfer(status)) {
    status.eta.reset();
    if (status.deadline) status.deadline_status = DeadlineStatus::kInfeasible;
  }
  update_lateness(status, context_.get_wall_time());
  return status;
}

void StatusPublisher::publish_final_status(TransferStatus status, WallTime final_time) {
  if (catalog_.has_final_status(status.id)) return;
  if (const std::optional<TransferStatus> pending = catalog_.find_status(status.id)) {
    status.idempotency_key = pending->idempotency_key;
    status.requested_name = pending->requested_name;
    status.custody_bytes = pending->custody_bytes;
  }
  stale_ids_.erase(status.id);
  background_ids_.erase(status.id);
  if (status.deadline) deadlines_.erase({*status.deadline, status.id});
  set_final_time(status, final_time);
  if (status.state == TransferState::kAbandoned && status.abandoned_by.empty())
    attribution_observers.notify_observers(status);
  track_blockage(status);
  spdlog::log(status.state == TransferState::kVisible ? spdlog::level::debug : spdlog::level::info,
              "event=transfer_final id={} state={} sequence={}", to_string(status.id),
              to_string(status.state), status.sequence);
  final_observers.notify_observers(status);
  const TransferId id = status.id;
  catalog_.set_status(std::move(status));
  answer_waiting_callers(id);
}

std::string StatusPublisher::find_abandoning_token(const CustodyEntry& entry) {
  if (!entry.is_abandonment_requested) return "";
  TransferStatus status = describe_manifest(*entry.manifest);
  attribution_observers.notify_observers(status);
  return status.abandoned_by;
}

TransferId StatusPublisher::publish_refusal(TransferStatus status) {
  const WallTime now = context_.get_wall_time();
  const TransferId id = status.id;
  if (status.direction == Direction::kPush) {
    std::optional<TransferStatus> previous = catalog_.find_status(refused_push_ids_[status.stream]);
    if (previous && is_same_refusal(*previous, status) &&
        now - *previous->final_time < kRefusalRepeatInterval) {
      previous->reason = std::move(status.reason);
      previous->deadline = status.deadline;
      catalog_.amend_status(*previous);
      return previous->id;
    }
    refused_push_ids_[status.stream] = id;
  }
  publish_final_status(std::move(status), now);
  return id;
}

void StatusPublisher::adopt_final_status(const TransferId& id) {
  if (!catalog_.has_final_status(id)) return;
  const TransferStatus status = *catalog_.find_status(id);
  track_blockage(status);
  final_observers.notify_observers(status);
  answer_waiting_callers(id);
}

void StatusPublisher::publish_outcome(const PublicationOutcome& outcome) {
  publish_final_status(describe_outcome(outcome), outcome.time);
}

void StatusPublisher::finalize_status(TransferStatus status, TransferState state, std::uint64_t sequence,
                                      WallTime time) {
  clear_progress(status);
  status.state = state;
  status.reason = explain_final_state(status);
  if (state == TransferState::kVisible) status.sequence = sequence;
  if (state == TransferState::kVisible || state == TransferState::kRecovered)
    status.path = format_visible_path(context_.cluster, status);
  publish_final_status(std::move(status), time);
}

void StatusPublisher::reply_when_final(const TransferId& id, StatusCallback callback) {
  waiting_callers_.emplace(id, std::move(callback));
  context_.loop.schedule_callback(context_.get_time() + kFinalReplyTimeout,
                                  [this, id] { answer_waiting_callers(id); });
}

void StatusPublisher::answer_waiting_callers(const TransferId& id) {
  while (auto caller = waiting_callers_.extract(id)) reply_when_durable(id, std::move(caller.mapped()));
}

void StatusPublisher::reply_when_durable(const TransferId& id, StatusCallback callback) {
  publish_status(id);
  std::optional<TransferStatus> status = catalog_.find_status(id);
  if (!status) throw Error(ErrorCode::kNotFound, "transfer {} is not known to this node", to_string(id));
  ledger_.commit_changes([status = std::move(*status), callback = std::move(callback)] { callback(status); });
}

bool StatusPublisher::reply_if_repeated(const Submission& submission, const StatusCallback& callback) {
  if (submission.idempotency_key.empty()) return false;
  const std::optional<TransferStatus> status = catalog_.find_by_idempotency_key(submission.idempotency_key);
  if (status) reply_when_durable(status->id, callback);
  return status.has_value();
}

void StatusPublisher::send_final_notice(NodeId recipient, const TransferId& id) {
  if (!context_.is_gateway(context_.self) && !context_.is_gateway(recipient)) return;
  const std::optional<TransferStatus> status = catalog_.find_status(id);
  if (!status || !status->final_time) return;
  FinalNotice notice{id,
                     status->orbital_node,
                     status->state,
                     status->sequence,
                     *status->final_time,
                     issue_receipt ? issue_receipt(*status) : std::nullopt,
                     status->abandoned_by};
  if (status->direction == Direction::kPush && !status->path.empty() && notice.receipt &&
      Path(notice.receipt->log).filename() != status->node_name)
    notice.node_name = status->node_name;
  // For a refused pull, the flag is the cause of its refusal.
  notice.is_order_unproven = status->is_order_unproven || (status->direction == Direction::kPull &&
                                                           status->reason.code == ReasonCode::kOutOfOrder);
  if (!issue_receipt || notice.receipt) router_.send_message(recipient, notice, kPiggybackDelay);
}

void StatusPublisher::track_blockage(const TransferStatus& status) {
  const std::pair key(StreamKey(status.orbital_node, status.direction, status.stream), status.id);
  using enum ReasonCode;
  const ReasonCode code = status.reason.code;
  const bool is_blocked =
      status.state == TransferState::kFailed ||
      (!is_final(status.state) &&
       ((code == kStoreUnavailable && !is_relayed_gateway_outage(context_, status.reason)) ||
        code == kWaitingForSilentNode || code == kWaitingForBase));
  const bool has_changed =
      is_blocked ? blocked_transfers_.insert(key).second : blocked_transfers_.erase(key) > 0;
  if (has_changed && !is_behind_blocked_transfer(status)) schedule_updates(status.orbital_node);
}

bool StatusPublisher::is_behind_blocked_transfer(const TransferStatus& status) const {
  const StreamKey stream(status.orbital_node, status.direction, status.stream);
  const auto oldest = blocked_transfers_.lower_bound({stream, {}});
  return oldest != blocked_transfers_.end() && oldest->first == stream && oldest->second < status.id;
}

bool StatusPublisher::confirm_blockage(const TransferStatus& status) {
  const StreamKey stream(status.orbital_node, status.direction, status.stream);
  while (is_behind_blocked_transfer(status)) {
    const auto oldest = *blocked_transfers_.lower_bound({stream, {}});
    const CustodyEntry* entry = ledger_.find_entry(oldest.second);
    if (entry != nullptr) track_blockage(describe_entry(*entry));
    if (blocked_transfers_.contains(oldest)) return true;
  }
  return false;
}

void StatusPublisher::publish_status(const TransferId& id) {
  stale_ids_.erase(id);
  background_ids_.erase(id);
  const CustodyEntry* entry = ledger_.find_entry(id);
  if (entry == nullptr || catalog_.has_final_status(id)) return;
  TransferStatus status = describe_entry(*entry);
  if (status.deadline && status.deadline_status != DeadlineStatus::kLate &&
      deadlines_.emplace(*status.deadline, id).second) {
    deadline_timer_.arm_after(0s);
  }
  track_blockage(status);
  const bool is_tentative = entry->is_tentative;
  update_observers.notify_observers(status);
  catalog_.set_status(std::move(status), is_tentative);
}

void StatusPublisher::publish_updates() {
  for (std::size_t count = 0; count < kUpdatesPerCallback; ++count) {
    if (stale_ids_.empty() && background_ids_.empty()) return;
    const TransferId id = *(stale_ids_.empty() ? background_ids_ : stale_ids_).begin();
    publish_status(id);
  }
  update_timer_.arm_after(kBacklogUpdateInterval);
}

void StatusPublisher::handle_deadlines() {
  const WallTime now = context_.get_wall_time();
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    schedule_update(deadlines_.extract(deadlines_.begin()).value().second);
  }
  if (!deadlines_.empty())
    deadline_timer_.arm_after(std::min(deadlines_.begin()->first - now, kMaximumDeadlineSleep));
}

}  // namespace obt
