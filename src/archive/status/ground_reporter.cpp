#include "archive/status/ground_reporter.h"

#include <ranges>

#include "custody/messaging/planned_rate.h"

namespace obt {
namespace {

constexpr std::size_t kReportedPassCount = 32;
constexpr Duration kReportInterval = 1s;
constexpr Duration kLinkTimePerReport = 500us;  // Reports take 0.05% of the downlink.
constexpr std::uint64_t kMinimumReportBytes = 300;
constexpr std::uint64_t kMaximumReportBytes = 32 * kKibibyte;

}  // namespace

GroundReporter::GroundReporter(NodeContext& context, PeerTable& peers, MessageRouter& router, Ledger& ledger,
                               StatusPublisher& statuses, RefusalReporter& refusals,
                               const PassHistory& passes, std::function<NodeSummary()> summarize_node)
    : context_(context),
      peers_(peers),
      router_(router),
      ledger_(ledger),
      statuses_(statuses),
      refusals_(refusals),
      passes_(passes),
      summarize_node_(std::move(summarize_node)) {
  statuses_.update_observers.add_observer(
      [this](const TransferStatus& status) { unreported_ids_.insert(status.id); });
}

void GroundReporter::handle_release(const CustodyEntry& entry) { unreported_ids_.erase(entry.id); }

void GroundReporter::handle_gateway_change() {
  const NodeId gateway = peers_.select_gateway(context_.self);
  if (std::exchange(gateway_, gateway) == gateway || gateway == kNoNode) return;
  scan_.start();
  reported_pass_ids_.clear();
  report_timer_.arm_after(0s);
}

void GroundReporter::send_report() {
  if (gateway_ == kNoNode) return;
  const BitRate rate = estimate_planned_rate(context_, context_.self, Direction::kPush);
  std::uint64_t budget_bytes =
      std::clamp(compute_capacity_bytes(rate, kLinkTimePerReport), kMinimumReportBytes, kMaximumReportBytes);
  NodeReport report{.summary = summarize_node_(), .repair_bytes = context_.counters.repair_bytes};
  while (!unreported_ids_.empty() && budget_bytes > 0) {
    // The cursor keeps the transfers that change often from starving the others.
    auto next_id = unreported_ids_.upper_bound(cursor_);
    if (next_id == unreported_ids_.end()) next_id = unreported_ids_.begin();
    cursor_ = unreported_ids_.extract(next_id).value();
    const CustodyEntry& entry = *ledger_.find_entry(cursor_);
    if (entry.is_tentative || entry.is_closed()) continue;
    report.source_statuses.push_back(describe_source_status(entry));
    report.source_statuses.back().priority_version = entry.manifest->priority_version;
    budget_bytes = subtract_saturating(budget_bytes, encode_tagged(report.source_statuses.back()).size());
  }
  // Only this node knows that it was not running, and the ground would suspect the station.
  // The first report of a contact stays small, because the gateway's audits wait for it.
  const bool is_contact_new = peers_.get_state_age(peers_.select_relay_station()) < kReportInterval;
  for (const auto& [id, pass] :
       passes_.get_records() | std::views::reverse | std::views::take(kReportedPassCount)) {
    if (!is_contact_new && pass.is_missed && pass.failure == PassCause::kNodeDown &&
        reported_pass_ids_.insert(id).second)
      report.missed_passes.push_back(pass);
  }
  router_.send_message(gateway_, report);
  refusals_.send_refusals(gateway_);
  report_timer_.arm_after(kReportInterval);
}

SourceStatus GroundReporter::describe_source_status(const CustodyEntry& entry) const {
  TransferStatus status = statuses_.describe_entry(entry);
  SourceStatus source_status{entry.id,
                             status.state,
                             std::move(status.reason),
                             status.custody_bytes,
                             status.single_copy_bytes,
                             std::move(status.custodians),
                             status.eta,
                             status.deadline_status};
  source_status.blocking_predecessor = status.blocking_predecessor;
  if (entry.direction == Direction::kPush) {
    source_status.lost_ranges =
        entry.get_payload_range() - ledger_.get_held_ranges(entry) - entry.get_claimed_ranges();
    source_status.loss_cause = context_.store.get_integrity().get_loss_cause(entry.id);
  }
  return source_status;
}

}  // namespace obt
