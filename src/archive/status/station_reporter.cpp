#include "archive/status/station_reporter.h"

namespace obt {
namespace {

constexpr Duration kStationReportInterval = 1s;
constexpr Duration kIdleReportInterval = 10s;  // Problems also appear and clear without any transfer.
// What was sent this long before a contact closed may not have reached the gateway's disk.
constexpr Duration kUncertainReportAge = 60s;
constexpr std::size_t kPassesPerMessage = 64;

}  // namespace

StationReporter::StationReporter(const NodeContext& context, PeerTable& peers, MessageRouter& router,
                                 PassHistory& passes, std::function<NodeSummary()> summarize_node)
    : context_(context),
      peers_(peers),
      router_(router),
      passes_(passes),
      summarize_node_(std::move(summarize_node)) {
  passes.change_observers.add_observer([this](const PassRecord& pass) {
    changed_ids_.insert(pass.get_id());
    schedule_report();
  });
}

void StationReporter::schedule_report() { report_timer_.arm_after(kStationReportInterval); }

void StationReporter::handle_gateway_contact(NodeId gateway, ContactState state) {
  if (state == ContactState::kOpen) return schedule_report();
  const auto first_report_time = first_report_times_.extract(gateway);
  const WallTime certain_time = context_.get_wall_time() - kUncertainReportAge;
  if (first_report_time && certain_time > first_report_time.mapped()) reported_times_[gateway] = certain_time;
}

// A record is reported only once it is durable. Otherwise the record that a restart loads would replace a
// newer one at the gateways. A disk that cannot commit does not delay the summary.
void StationReporter::start_reports() {
  if (changed_ids_.empty() || is_committing_) return send_reports({});
  PassHistory::Records changed_passes;
  for (const PassId& id : std::exchange(changed_ids_, {})) {
    if (passes_.get_records().contains(id)) changed_passes[id] = passes_.get_records().at(id);
  }
  passes_.save_records();
  is_committing_ = true;
  report_timer_.arm_after(kIdleReportInterval);
  context_.store.request_commit([this, changed_passes = std::move(changed_passes)] {
    is_committing_ = false;
    send_reports(changed_passes);
    if (!changed_ids_.empty()) schedule_report();
  });
}

void StationReporter::send_reports(const PassHistory::Records& changed_passes) {
  for (const NodeId gateway : peers_.get_open_gateways()) {
    PassHistory::Records passes = changed_passes;
    if (first_report_times_.try_emplace(gateway, context_.get_wall_time()).second) {
      for (const auto& [id, pass] : passes_.get_records()) {
        if (pass.get_last_time() >= reported_times_[gateway] && !changed_ids_.contains(id))
          passes.try_emplace(id, pass);
      }
    }
    send_report(gateway, passes);
    report_timer_.arm_after(kIdleReportInterval);
  }
}

void StationReporter::send_report(NodeId gateway, const PassHistory::Records& passes) {
  NodeReport report{summarize_node_()};
  for (const auto& [id, pass] : passes) {
    if (report.passes.size() + report.missed_passes.size() == kPassesPerMessage)
      router_.send_message(gateway, std::exchange(report, {report.summary}));
    (pass.is_missed ? report.missed_passes : report.passes).push_back(pass);
  }
  router_.send_message(gateway, report);
}

}  // namespace obt
