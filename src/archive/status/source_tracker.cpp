#include "archive/status/source_tracker.h"

#include "base/core/rounding.h"
#include "custody/ledger/signal_sender.h"

namespace obt {
namespace {

constexpr Duration kAuditIdleTime = 500ms;
constexpr Duration kPullAuditInterval = 60s;
constexpr Duration kReportTimeout = 2500ms;
constexpr std::size_t kCheckedEntriesPerReport = 4096;
constexpr std::size_t kMaximumSampleBytes = 8 * kKibibyte;  // Of one pass.

}  // namespace

SourceTracker::SourceTracker(NodeContext& context, const PeerTable& peers, MessageRouter& router,
                             Ledger& ledger, ClaimAuditor& auditor, const Catalog& catalog,
                             PassHistory& passes, Ledger::EntryHandler handle_knowledge)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      auditor_(auditor),
      catalog_(catalog),
      passes_(passes),
      handle_knowledge_(std::move(handle_knowledge)) {}

bool SourceTracker::is_confirmed(const CustodyEntry& entry) const {
  const auto source = sources_.find(entry.orbital_node);
  return source != sources_.end() && get_knowledge(entry.id).confirming_boot_id == source->second.boot_id;
}

bool SourceTracker::apply_report(const MessageOrigin& origin, const NodeReport& report) {
  const bool is_passed_on = context_.is_gateway(origin.node) && context_.is_orbital(report.summary.node);
  if (report.summary.node != origin.node && !is_passed_on) return false;
  summaries_.put_summary(report.summary);
  if (context_.is_orbital(report.summary.node)) summary_observers.notify_observers(report.summary);
  for (const auto* passes : {&report.passes, &report.missed_passes}) {
    for (const PassRecord& pass : *passes) record_pass(origin.node, pass);
  }
  if (!context_.is_orbital(origin.node)) return false;

  Source& source = sources_[origin.node];
  if (source.boot_id != origin.boot_id) source = {origin.boot_id};
  context_.counters.orbital_repair_bytes +=
      subtract_saturating(report.repair_bytes, std::exchange(source.repair_bytes, report.repair_bytes));
  contact_expiries_[origin.node] = context_.get_time() + kReportTimeout;
  expiry_timer_.arm_after(kReportTimeout);
  for (const SourceStatus& source_status : report.source_statuses) {
    CustodyEntry* entry = ledger_.find_entry(source_status.id);
    if (entry == nullptr || entry->orbital_node != origin.node) continue;
    knowledge_.edit(*entry) = {source_status, context_.get_wall_time(), origin.boot_id, context_.get_time()};
    handle_knowledge_(*entry);
  }
  for (const NodeId gateway : peers_.list_other_followers(origin.node)) {
    if (peers_.is_open(gateway)) router_.send_message(gateway, NodeReport{report.summary}, kPiggybackDelay);
  }
  return true;
}

void SourceTracker::record_pass(NodeId reporter, PassRecord pass) {
  const bool was_node_down = pass.is_missed && pass.failure == PassCause::kNodeDown;
  if (reporter != (was_node_down ? pass.node : pass.station) || !context_.is_station(pass.station) ||
      !context_.is_orbital(pass.node) || pass.encoded_samples.size() > kMaximumSampleBytes) {
    return;
  }
  // A station whose clock is ahead reports passes as missed that are yet to come.
  if (pass.is_missed && (!pass.planned || pass.planned->end > context_.get_wall_time())) return;
  passes_.put_pass(std::move(pass));
}

void SourceTracker::expire_contacts() {
  std::erase_if(contact_expiries_, [this](const auto& item) {
    const auto& [orbital_node, expiry] = item;
    if (expiry > context_.get_time()) {
      expiry_timer_.arm_at(expiry);
      return false;
    }
    expiry_scan_.start(orbital_node);
    return true;
  });
}

// A pull may have ended without this gateway: it was reopened late, or the gateway that was told is lost.
bool SourceTracker::needs_confirmation(const CustodyEntry& entry) const {
  if (!is_confirmed(entry) || catalog_.has_final_status(entry.id)) return true;
  const SourceKnowledge& knowledge = get_knowledge(entry.id);
  const std::optional<TransferId> predecessor =
      knowledge.source_status ? knowledge.source_status->blocking_predecessor : std::nullopt;
  return entry.direction == Direction::kPull &&
         !(predecessor && ledger_.find_entry(*predecessor) != nullptr) &&
         context_.get_time() - knowledge.confirmation_time > kPullAuditInterval;
}

void SourceTracker::query_unconfirmed_entries(NodeId orbital_node) {
  std::vector<TransferId> ids;
  std::optional<TransferId>& last_id = sources_.at(orbital_node).last_checked_id;
  for (std::size_t count = 0; count < kCheckedEntriesPerReport && ids.size() < kAuditedIdsPerReport;
       ++count) {
    const CustodyEntry* entry = ledger_.find_next_entry(orbital_node, std::exchange(last_id, {}));
    if (entry == nullptr) break;
    last_id = entry->id;
    if (!needs_confirmation(*entry)) continue;
    // The next report usually confirms a transfer that is active.
    const bool was_passed_over = std::exchange(knowledge_.edit(*entry).has_missed_report, true);
    if (was_passed_over || context_.get_time() - entry->activity_time >= kAuditIdleTime)
      ids.push_back(entry->id);
  }
  auditor_.send_query(orbital_node, ids);
}

void SourceTracker::apply_signal(NodeId node, const CustodySignal& signal) {
  if (!context_.is_orbital(node)) return;
  for (const Holding& holding : signal.holdings) {
    CustodyEntry* entry = ledger_.find_entry(holding.id);
    if (entry == nullptr || entry->orbital_node != node) continue;
    SourceKnowledge& knowledge = knowledge_.edit(*entry);
    knowledge.confirming_boot_id = entry->get_progress(node).claim.boot_id;
    knowledge.confirmation_time = context_.get_time();
    // A final push has an entry here only if the archive has lost its file.
    knowledge.is_orphaned =
        !holding.is_known() ||
        (holding.is_released && entry->direction == Direction::kPush && catalog_.has_final_status(entry->id));
    if (knowledge.is_orphaned) knowledge.source_status.reset();
    handle_knowledge_(*entry);
  }
}

}  // namespace obt
