#include "archive/status/pass_auditor.h"

#include "custody/store/node_records.h"

namespace obt {
namespace {

constexpr std::string_view kAuditedTimeRecord = "audited_pass_time";
constexpr Duration kAuditInterval = 2s;
constexpr Duration kPauseDetectionTime = 2 * kAuditInterval;
// By then a gateway has a station's own record, or its contact with that station has closed.
constexpr Duration kPassReportTimeout = 15s;
constexpr Duration kMaximumPassDuration = 1h;  // A longer pass is not judged across a restart.
constexpr Duration kMaximumAuditedDowntime = 24h;

}  // namespace

PassAuditor::PassAuditor(const NodeContext& context, const PeerTable& peers, PassHistory& history)
    : context_(context),
      peers_(peers),
      history_(history),
      audited_time_(read_node_record<WallTime>(context.store, kAuditedTimeRecord)),
      scanned_time_(audited_time_ - kMaximumPassDuration) {
  if (audited_time_ == WallTime()) {
    audited_time_ = scanned_time_ = context_.get_wall_time() - 1ns;
    put_node_record(context_.store, kAuditedTimeRecord, audited_time_);
  }
  audit_timer_.arm_after(kAuditInterval);
  if (!is_gateway_) return;
  const auto track_report = [this](const PassRecord& pass) {
    report_times_.erase(pass.get_id());
    if (pass.is_open) report_times_.emplace(pass.get_id(), context_.get_time());
  };
  for (const auto& [id, pass] : history_.get_records()) track_report(pass);
  history_.change_observers.add_observer(track_report);
}

void PassAuditor::audit_passes() {
  audit_timer_.arm_after(kAuditInterval);
  if (context_.get_time() - std::exchange(last_audit_time_, context_.get_time()) > kPauseDetectionTime)
    running_since_time_ = context_.get_time();
  const WallTime now = context_.get_wall_time();
  const bool has_clock_stepped_back = now < scanned_time_;
  if (has_clock_stepped_back) {
    history_.erase_missed_passes(now);
    std::erase_if(started_passes_, [now](const auto& item) { return item.second.start > now; });
    audited_time_ = std::min(audited_time_, now);
  }
  add_started_passes(now);
  const bool has_judged = record_missed_passes(now - (is_gateway_ ? kPassReportTimeout : kAuditInterval));
  // After a restart, a new plan must not apply to the time before it was loaded.
  const std::uint64_t plan_version = context_.plan->get_version();
  if (std::exchange(plan_version_, plan_version) != plan_version || has_judged || has_clock_stepped_back)
    put_node_record(context_.store, kAuditedTimeRecord, audited_time_);
  close_unreported_passes();
}

void PassAuditor::add_started_passes(WallTime now) {
  const ContactPlan& plan = *context_.plan;
  const WallTime start_time = std::max(std::exchange(scanned_time_, now), now - kMaximumAuditedDowntime);
  for (auto row = std::ranges::upper_bound(plan.get_contacts(), start_time, {}, &Contact::start);
       row != plan.get_contacts().end() && row->start <= now; ++row) {
    if (!is_gateway_ && row->node != context_.self && row->station != context_.self) continue;
    const std::optional<Pass> planned = find_planned_pass(plan, row->node, row->station, row->start);
    if (planned && planned->start == row->start && planned->end > audited_time_)
      started_passes_.emplace(planned->end, *planned);
  }
}

bool PassAuditor::record_missed_passes(WallTime end_time) {
  audited_time_ = std::max(audited_time_, end_time);
  const std::size_t started_count = started_passes_.size();
  while (!started_passes_.empty() && started_passes_.begin()->first <= end_time) {
    const Pass planned = std::move(started_passes_.extract(started_passes_.begin()).mapped());
    if (history_.find_overlapping_pass(planned.node, planned.station, {planned.start, planned.end}) ==
        nullptr)
      history_.put_pass(create_missed_pass(planned, explain_missed_pass(planned)));
  }
  return started_passes_.size() < started_count;
}

void PassAuditor::close_unreported_passes() {
  for (auto item = report_times_.begin(); item != report_times_.end();) {
    const auto [id, report_time] = *item++;
    if (context_.get_time() - std::max(report_time, running_since_time_) < kPassReportTimeout) continue;
    report_times_.erase(id);
    if (!history_.get_records().contains(id)) continue;
    PassRecord pass = history_.get_records().at(id);
    fail_pass(pass, *context_.plan, PassCause::kStationUnreachable);
    history_.put_pass(std::move(pass));
  }
}

// A station's own record replaces that of a gateway.
PassCause PassAuditor::explain_missed_pass(const Pass& planned) const {
  const Duration age = context_.get_wall_time() - planned.start;
  const bool was_running = context_.get_time() - running_since_time_ >= age;
  if (is_gateway_) {
    const bool was_reachable =
        peers_.is_open(planned.station) && peers_.get_state_age(planned.station) >= age;
    return was_running && was_reachable ? PassCause::kNoSignal : PassCause::kStationUnreachable;
  }
  if (was_running) return PassCause::kNoSignal;
  return planned.station == context_.self ? PassCause::kStationDown : PassCause::kNodeDown;
}

}  // namespace obt
