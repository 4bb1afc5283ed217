#include "custody/claim_auditor.h"

namespace obt {
namespace {

constexpr Duration kDueAuditInterval = 150ms;
constexpr Duration kMinimumRoutineInterval = 500ms;
constexpr Duration kMaximumRoutineInterval = 60s;
constexpr Duration kUplinkIdleTime = 1s;
constexpr Duration kMaximumQueryGap = 5s;
constexpr int kIdleTimePerInterval = 4;
// Each routine round covers the oldest entries, which block their streams, and a rotating selection.
constexpr std::size_t kOldestEntryCount = 4;
constexpr std::size_t kRotatingEntryCount = 64;
constexpr std::size_t kRoundsPerRotation = 16;

Duration compute_routine_interval(Duration idle_time) {
  return std::clamp(idle_time / kIdleTimePerInterval, kMinimumRoutineInterval, kMaximumRoutineInterval);
}

}  // namespace

ClaimAuditor::ClaimAuditor(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger)
    : context_(context), peers_(peers), router_(router), ledger_(ledger) {
  ledger_.subscribe({EntryEvent::kAuditDue}, std::bind_front(&ClaimAuditor::schedule_due_audit, this));
  ledger_.subscribe(kHoldingEvents | EntryEvents{EntryEvent::kCreated, EntryEvent::kAuditDue},
                    [this](const CustodyEntry&) {
                      if (can_reach_custodians()) routine_timer_.arm_after(kMinimumRoutineInterval);
                    });
  peers_.contact_observers.add_observer([this](NodeId peer, ContactState state) {
    // Audits themselves open contacts between stations, so those must not accelerate them.
    if (state != ContactState::kOpen || (context_.is_station(context_.self) && !context_.is_gateway(peer)))
      return;
    due_timer_.arm_after(0s);
    contact_time_ = context_.loop.get_time();
    routine_timer_.arm_after(kDueAuditInterval);
  });
}

bool ClaimAuditor::can_reach_custodians() const {
  return !context_.is_orbital(context_.self) || !peers_.get_open_peers().empty();
}

void ClaimAuditor::request_audit(CustodyEntry& entry, NodeId custodian) {
  entry.peers[custodian].is_audit_due = true;
  ledger_.raise_event(entry, EntryEvent::kAuditDue);
}

void ClaimAuditor::schedule_due_audit(const CustodyEntry& entry) {
  if (std::ranges::any_of(entry.peers, [](const auto& item) { return item.second.is_audit_due; })) {
    due_ids_.insert(entry.id);
    if (can_reach_custodians()) due_timer_.arm_at(std::max(next_due_audit_time_, context_.loop.get_time()));
  }
}

void ClaimAuditor::audit_due_entries() {
  if (!can_reach_custodians()) return;
  QueryPlan plan;
  for (const TransferId& id : std::exchange(due_ids_, {})) {
    if (const CustodyEntry* entry = ledger_.find_entry(id)) plan_queries(*entry, std::nullopt, plan);
  }
  if (!plan.empty()) next_due_audit_time_ = context_.loop.get_time() + kDueAuditInterval;
  send_queries(plan);
}

void ClaimAuditor::audit_idle_entries() {
  auto& entries = ledger_.get_entries();
  if (!can_reach_custodians() || entries.empty()) return;
  const MonotonicTime now = context_.loop.get_time();
  const std::size_t rotating_limit = std::max(kRotatingEntryCount, entries.size() / kRoundsPerRotation);
  MonotonicTime activity_time = contact_time_;
  std::size_t idle_count = 0;
  std::size_t rotating_count = 0;
  QueryPlan plan;
  const bool is_uplink_busy =
      context_.is_orbital(context_.self) && std::ranges::any_of(entries, [&](const auto& item) {
        return item.second.direction == Direction::kPull && now - item.second.activity_time < kUplinkIdleTime;
      });
  for (auto& [id, entry] : entries) {
    activity_time = std::max(activity_time, entry.activity_time);
    // Replies about queued pulls would take uplink time from the pull that is under way.
    if (is_uplink_busy && entry.direction == Direction::kPull && entry.find_content() && !entry.is_closed())
      continue;
    const Duration idle_time = now - entry.activity_time;
    const bool is_idle = idle_time >= kMinimumRoutineInterval;
    // No custodian holds any of a push that still waits for its turn on the link.
    const bool is_waiting = entry.orbital_node == context_.self && entry.direction == Direction::kPush &&
                            !ledger_.get_held_ranges(entry).empty() &&
                            std::ranges::all_of(entry.peers, [](const auto& item) {
                              return item.second.claim.ranges.empty() && item.second.unconfirmed.empty();
                            });
    const bool is_rotated = is_idle && !is_waiting && id > cursor_ && rotating_count < rotating_limit;
    // Each entry backs off by its own idle time, so one active transfer causes no audit of a whole backlog.
    std::optional<MonotonicTime> stale_time;
    if (is_rotated) stale_time = now + kMinimumRoutineInterval - compute_routine_interval(idle_time);
    if (is_idle && idle_count++ < kOldestEntryCount) stale_time = MonotonicTime::max();
    if (plan_queries(entry, stale_time, plan) && is_rotated) {
      cursor_ = id;
      ++rotating_count;
    }
  }
  if (rotating_count < rotating_limit) cursor_ = {};
  send_queries(plan);
  routine_timer_.arm_after(compute_routine_interval(now - activity_time));
}

bool ClaimAuditor::plan_queries(const CustodyEntry& entry, std::optional<MonotonicTime> stale_time,
                                QueryPlan& plan) const {
  const NodeId gateway = stale_time ? peers_.select_gateway(entry.orbital_node) : kNoNode;
  bool has_query = false;
  for (const auto& [peer, progress] : entry.peers) {
    const bool is_due =
        progress.is_audit_due || (progress.audit_reply_time < stale_time && progress.is_custodian());
    if (peer == gateway || !is_due || !router_.has_path(peer)) continue;
    plan[peer].push_back(entry.id);
    has_query = true;
  }
  if (gateway == kNoNode || gateway == context_.self) return has_query;
  // An orbital node revokes the claims of a silent custodian only for the transfers in its gateway's reply.
  const PeerProgress& progress = entry.get_progress(gateway);
  const bool is_due = progress.is_audit_due || progress.audit_reply_time < stale_time ||
                      (has_query && context_.is_orbital(context_.self));
  if (is_due) plan[gateway].push_back(entry.id);
  return has_query || is_due;
}

void ClaimAuditor::send_queries(const QueryPlan& plan) {
  for (const auto& [custodian, ids] : plan) {
    send_query(custodian, ids);
    for (const TransferId& id : ids) {
      PeerProgress& progress = ledger_.find_entry(id)->peers[custodian];
      if (!progress.audited.empty()) continue;
      progress.audited = progress.unconfirmed;
      progress.audit_nonce = progress.audited.empty() ? 0 : last_nonce_;
    }
  }
}

bool ClaimAuditor::is_query_recent(std::uint64_t nonce) const {
  return nonce >= first_recent_nonce_ && context_.loop.get_time() - last_query_time_ <= kMaximumQueryGap;
}

void ClaimAuditor::send_query(NodeId custodian, std::span<const TransferId> ids) {
  ++last_nonce_;
  if (!is_query_recent(last_nonce_)) first_recent_nonce_ = last_nonce_;
  last_query_time_ = context_.loop.get_time();
  while (!ids.empty()) {
    const std::span batch = ids.first(std::min(ids.size(), kMaximumIdsPerMessage));
    router_.send_message(custodian, CustodyQuery{last_nonce_, {batch.begin(), batch.end()}});
    ids = ids.subspan(batch.size());
  }
}

}  // namespace obt
