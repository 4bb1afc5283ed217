#include "custody/ledger/claim_auditor.h"

#include "custody/messaging/planned_rate.h"

namespace obt {
namespace {

constexpr Duration kDueAuditInterval = 150ms;
constexpr Duration kMinimumRoutineInterval = 500ms;
constexpr Duration kMaximumRoutineInterval = 60s;
constexpr Duration kUplinkIdleTime = 1s;
constexpr Duration kMaximumQueryGap = 5s;
constexpr Duration kReplyTimeout = 3s;  // It doubles while no reply comes.
constexpr int kMaximumTimeoutCount = 5;
constexpr int kIdleTimePerInterval = 4;
// Each routine round covers the oldest entries, which block their streams, and a rotating selection.
constexpr std::size_t kOldestEntryCount = 4;
constexpr std::size_t kMinimumRotatingCount = 64;
constexpr std::size_t kMaximumExaminedCount = 4096;
constexpr std::size_t kRoundsPerRotation = 16;
// A reply takes about 25 bytes for each unsent push, so these audits take 1% of the uplink.
constexpr std::uint64_t kUplinkBytesPerUnsentAudit = 2500;

Duration compute_routine_interval(Duration idle_time) {
  return std::clamp(idle_time / kIdleTimePerInterval, kMinimumRoutineInterval, kMaximumRoutineInterval);
}

// Whether a station in contact names `holder` for all that it claims, and so would signal a loss of that
// copy.
bool is_monitored_copy(const PeerTable& peers, const CustodyEntry& entry, NodeId holder) {
  const PeerProgress& progress = entry.get_progress(holder);
  if (peers.is_open(holder) || !progress.unconfirmed.empty()) return false;
  return std::ranges::any_of(entry.peers, [&](const auto& item) {
    const auto& copies = item.second.claim.second_copies;
    return peers.can_signal(item.first) && copies.contains(holder) &&
           (progress.claim.ranges - copies.at(holder)).empty();
  });
}

}  // namespace

ClaimAuditor::ClaimAuditor(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                           ClaimTracker& claims)
    : context_(context), peers_(peers), router_(router), ledger_(ledger) {
  ledger_.subscribe({EntryEvent::kAuditDue}, [this](const CustodyEntry& entry) {
    due_ids_.insert(entry.id);
    schedule_due_audits();
  });
  if (context_.is_orbital(context_.self))
    ledger_.subscribe({EntryEvent::kRangesStored},
                      [this](const CustodyEntry&) { uplink_data_time_ = context_.get_time(); });
  ledger_.subscribe(kHoldingEvents | EntryEvents{EntryEvent::kCreated, EntryEvent::kAuditDue},
                    [this](const CustodyEntry&) {
                      if (can_reach_custodians()) routine_timer_.arm_after(kMinimumRoutineInterval);
                    });
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState state) {
    if (state == ContactState::kOpen) handle_contact_open(peer);
  });
  claims.signal_observers.add_observer(std::bind_front(&ClaimAuditor::handle_reply, this));
}

void ClaimAuditor::handle_contact_open(NodeId peer) {
  for (auto& [custodian, queue] : queues_) {
    if (custodian == peer || context_.is_orbital(context_.self)) queue.unanswered_count = 0;
  }
  // Audits themselves open contacts between stations, so those must not accelerate them.
  if (context_.is_station(context_.self) && !context_.is_gateway(peer)) return;
  due_timer_.arm_after(0s);
  contact_time_ = context_.get_time();
  routine_timer_.arm_after(kDueAuditInterval);
}

void ClaimAuditor::handle_reply(NodeId custodian, const CustodySignal& signal) {
  if (signal.query_nonce == 0) return;
  released_count_ += std::ranges::count_if(signal.holdings, &Holding::is_released);
  AuditQueue& queue = queues_[custodian];
  queue.unanswered_count -= std::min(queue.unanswered_count, signal.holdings.size());
  queue.timeout_count = 0;
  if (!queue.ids.empty()) schedule_due_audits();
}

bool ClaimAuditor::can_reach_custodians() const {
  return !context_.is_orbital(context_.self) || !peers_.get_open_peers().empty();
}

void ClaimAuditor::request_audit(CustodyEntry& entry, NodeId custodian) {
  entry.peers[custodian].is_audit_due = true;
  ledger_.raise_event(entry, EntryEvent::kAuditDue);
}

void ClaimAuditor::schedule_due_audits() {
  if (can_reach_custodians()) due_timer_.arm_at(std::max(next_due_audit_time_, context_.get_time()));
}

void ClaimAuditor::audit_due_entries() {
  if (!can_reach_custodians()) return;
  const std::uint64_t previous_nonce = last_nonce_;
  for (std::size_t count = 0; count < kMaximumExaminedCount && !due_ids_.empty(); ++count) {
    if (const CustodyEntry* entry = ledger_.find_entry(due_ids_.extract(due_ids_.begin()).value()))
      queue_audits(*entry, std::nullopt);
  }
  for (auto& [custodian, queue] : queues_) send_queued_audits(custodian, queue);
  if (last_nonce_ != previous_nonce) next_due_audit_time_ = context_.get_time() + kDueAuditInterval;
  if (!due_ids_.empty()) schedule_due_audits();
}

void ClaimAuditor::audit_idle_entries() {
  const auto& entries = ledger_.get_entries();
  if (!can_reach_custodians() || entries.empty()) return;
  queue_oldest_entries();
  if (context_.is_orbital(context_.self)) queue_unsent_pushes();
  const MonotonicTime activity_time = std::max(contact_time_, queue_rotating_entries());
  for (auto& [custodian, queue] : queues_) send_queued_audits(custodian, queue);
  // A long ledger takes many rounds, which must not make each rotation longer.
  const Duration longest_interval = kMaximumRoutineInterval * kMaximumExaminedCount / entries.size();
  routine_timer_.arm_after(std::min(compute_routine_interval(context_.get_time() - activity_time),
                                    std::max(longest_interval, kMinimumRoutineInterval)));
}

void ClaimAuditor::queue_oldest_entries() {
  std::size_t examined_count = 0;
  std::size_t queued_count = 0;
  for (const auto& [id, entry] : ledger_.get_entries()) {
    if (queued_count == kOldestEntryCount || ++examined_count > kMaximumExaminedCount) return;
    if (!is_idle(entry)) continue;
    queue_audits(entry, MonotonicTime::max());
    ++queued_count;
  }
}

// A gateway can abandon a push that still waits for the link, and its final notice can be lost. The cursor is
// separate from that of the rotation, so a queue that takes several contacts is covered too.
void ClaimAuditor::queue_unsent_pushes() {
  const NodeId gateway = peers_.select_gateway(context_.self);
  if (gateway == kNoNode) return;
  AuditQueue& queue = queues_[gateway];
  if (queue.unanswered_count >= kMaximumUnansweredCount) return;
  const std::uint64_t uplink_bytes = compute_capacity_bytes(
      estimate_planned_rate(context_, context_.self, Direction::kPull), kMinimumRoutineInterval);
  std::uint64_t remaining_count = std::clamp<std::uint64_t>(
      uplink_bytes / kUplinkBytesPerUnsentAudit + released_count_, 1, kMaximumIdsPerMessage);
  const MonotonicTime stale_time = std::max(contact_time_, context_.get_time() - kMaximumRoutineInterval);
  const auto& entries = ledger_.get_entries();
  auto position = entries.upper_bound(unsent_cursor_);
  for (std::size_t count = std::min(entries.size(), kMaximumExaminedCount); count > 0 && remaining_count > 0;
       --count, ++position) {
    if (position == entries.end()) position = entries.begin();
    const CustodyEntry& entry = position->second;
    unsent_cursor_ = entry.id;
    // Without a peer, its manifest has not been sent.
    if (entry.peers.empty() || entry.get_progress(gateway).audit_reply_time >= stale_time ||
        !is_idle(entry) || !is_unsent_push(entry))
      continue;
    queue.ids.insert(entry.id);
    --remaining_count;
  }
}

MonotonicTime ClaimAuditor::queue_rotating_entries() {
  const auto& entries = ledger_.get_entries();
  const MonotonicTime now = context_.get_time();
  // Rounds grow while they find transfers that have become final.
  std::size_t remaining_count =
      std::clamp(entries.size() / kRoundsPerRotation, kMinimumRotatingCount, kMaximumIdsPerMessage) +
      std::exchange(released_count_, 0);
  MonotonicTime activity_time;
  auto position = entries.upper_bound(cursor_);
  for (std::size_t count = std::min(entries.size(), kMaximumExaminedCount); count > 0; --count, ++position) {
    if (position == entries.end()) position = entries.begin();
    const CustodyEntry& entry = position->second;
    activity_time = std::max(activity_time, entry.activity_time);
    if (remaining_count == 0) continue;
    cursor_ = entry.id;
    // Each entry backs off by its own idle time, so one active transfer causes no audit of a whole backlog.
    std::optional<MonotonicTime> stale_time;
    if (is_idle(entry) && !is_unsent_push(entry))
      stale_time = now + kMinimumRoutineInterval - compute_routine_interval(now - entry.activity_time);
    if (queue_audits(entry, stale_time)) --remaining_count;
  }
  return activity_time;
}

bool ClaimAuditor::is_idle(const CustodyEntry& entry) const {
  const MonotonicTime now = context_.get_time();
  // Replies about queued pulls would take uplink time from the pull that is under way.
  const bool awaits_uplink = uplink_data_time_ > now - kUplinkIdleTime &&
                             entry.direction == Direction::kPull && entry.find_content() != nullptr &&
                             !entry.is_closed();
  return !awaits_uplink && now - entry.activity_time >= kMinimumRoutineInterval;
}

// No custodian holds any of a push that still waits for its turn on the link.
bool ClaimAuditor::is_unsent_push(const CustodyEntry& entry) const {
  return entry.orbital_node == context_.self && entry.direction == Direction::kPush && !entry.is_closed() &&
         !ledger_.get_held_ranges(entry).empty() && std::ranges::all_of(entry.peers, [](const auto& item) {
           return item.second.claim.ranges.empty() && item.second.unconfirmed.empty();
         });
}

bool ClaimAuditor::queue_audits(const CustodyEntry& entry, std::optional<MonotonicTime> stale_time) {
  const NodeId gateway = stale_time ? peers_.select_gateway(entry.orbital_node) : kNoNode;
  // A routine audit would only delay the due ones that wait for the same custodian.
  const auto queue_audit = [&](NodeId custodian) {
    AuditQueue& queue = queues_[custodian];
    if (!stale_time || queue.unanswered_count < kMaximumUnansweredCount) queue.ids.insert(entry.id);
  };
  bool has_query = false;
  for (const auto& [peer, progress] : entry.peers) {
    // A station may have refused the manifest, and an empty file has no ranges whose audit would show that.
    const bool may_hold_transfer = progress.is_custodian() || (entry.orbital_node == context_.self &&
                                                               progress.sent_manifest_revision > 0);
    const bool is_due =
        progress.is_audit_due || (progress.audit_reply_time < stale_time && may_hold_transfer &&
                                  !is_monitored_copy(peers_, entry, peer));
    if (peer == gateway || !is_due || !router_.has_path(peer)) continue;
    queue_audit(peer);
    has_query = true;
  }
  if (gateway == kNoNode || gateway == context_.self) return has_query;
  // An orbital node revokes the claims of a silent custodian only for the transfers in its gateway's reply.
  const PeerProgress& progress = entry.get_progress(gateway);
  const bool is_due = progress.is_audit_due || progress.audit_reply_time < stale_time ||
                      (has_query && context_.is_orbital(context_.self));
  if (is_due) queue_audit(gateway);
  return has_query || is_due;
}

void ClaimAuditor::send_queued_audits(NodeId custodian, AuditQueue& queue) {
  if (queue.unanswered_count > 0 &&
      context_.get_time() - queue.last_send_time > kReplyTimeout * (1 << queue.timeout_count)) {
    queue.unanswered_count = 0;
    queue.timeout_count = std::min(queue.timeout_count + 1, kMaximumTimeoutCount);
  }
  std::vector<TransferId> ids;
  while (!queue.ids.empty() && queue.unanswered_count < kMaximumUnansweredCount) {
    CustodyEntry* entry = ledger_.find_entry(queue.ids.extract(queue.ids.begin()).value());
    if (entry == nullptr) continue;
    ids.push_back(entry->id);
    ++queue.unanswered_count;
    PeerProgress& progress = entry->peers[custodian];
    if (!progress.audited.empty()) continue;
    progress.audited = progress.unconfirmed;
    progress.audit_nonce = progress.audited.empty() ? 0 : last_nonce_ + 1;
  }
  if (ids.empty()) return;
  queue.last_send_time = context_.get_time();
  send_query(custodian, ids);
}

bool ClaimAuditor::is_query_recent(std::uint64_t nonce) const {
  return nonce >= first_recent_nonce_ && context_.loop.get_time() - last_query_time_ <= kMaximumQueryGap;
}

std::vector<NodeId> ClaimAuditor::list_other_custodians(NodeId gateway,
                                                        std::span<const TransferId> ids) const {
  if (!context_.is_orbital(context_.self) || !context_.is_gateway(gateway)) return {};
  std::set<NodeId> custodians;
  for (const TransferId& id : ids) {
    const CustodyEntry* entry = ledger_.find_entry(id);
    if (entry == nullptr) continue;
    for (const auto& [peer, progress] : entry->peers) {
      if (peer == gateway || !progress.is_custodian()) continue;
      const PeerStatus* status = peers_.find_status(peer);
      if (!peers_.is_open(peer) || (status != nullptr && status->gateway == kNoNode)) custodians.insert(peer);
    }
  }
  return {custodians.begin(), custodians.end()};
}

void ClaimAuditor::send_query(NodeId custodian, std::span<const TransferId> ids) {
  ++last_nonce_;
  if (!is_query_recent(last_nonce_)) first_recent_nonce_ = last_nonce_;
  last_query_time_ = context_.loop.get_time();
  while (!ids.empty()) {
    const std::span batch = ids.first(std::min(ids.size(), kMaximumIdsPerMessage));
    router_.send_message(
        custodian,
        CustodyQuery{last_nonce_, {batch.begin(), batch.end()}, list_other_custodians(custodian, batch)});
    ids = ids.subspan(batch.size());
  }
}

}  // namespace obt
