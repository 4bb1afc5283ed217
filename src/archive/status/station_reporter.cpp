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
  peers.contact_observers.add_observer([this](NodeId peer, ContactState state) {
    if (context_.is_gateway(peer)) handle_gateway_contact(peer, state);
  });
}

void StationReporter::schedule_report() { report_timer_.arm_after(kStationReportInterval); }

void StationReporter::handle_gateway_contact(NodeId gateway, ContactState state) {
  if (state == ContactState::kOpen) return schedule_report();
  const auto first_report_time = first_report_times_.extract(gateway);
  const WallTime certain_time = context_.get_wall_time() - kUncertainReportAge;
  if (first_report_time && certain_time > first_report_time.mapped()) reported_times_[gateway] = certain_time;
}

void StationReporter::send_reports() {
  const std::set<PassId> changed_ids = std::exchange(changed_ids_, {});
  for (const NodeId gateway : peers_.get_open_gateways()) {
    std::set<PassId> ids = changed_ids;
    if (first_report_times_.try_emplace(gateway, context_.get_wall_time()).second) {
      for (const auto& [id, pass] : passes_.get_records()) {
        if (pass.get_last_time() >= reported_times_[gateway]) ids.insert(id);
      }
    }
    send_report(gateway, ids);
    report_timer_.arm_after(kIdleReportInterval);
  }
}

void StationReporter::send_report(NodeId gateway, const std::set<PassId>& ids) {
  NodeReport report{summarize_node_()};
  for (const PassId& id : ids) {
    const auto record = passes_.get_records().find(id);
    if (record == passes_.get_records().end()) continue;
    if (report.passes.size() + report.missed_passes.size() == kPassesPerMessage)
      router_.send_message(gateway, std::exchange(report, {report.summary}));
    (record->second.is_missed ? report.missed_passes : report.passes).push_back(record->second);
  }
  router_.send_message(gateway, report);
}

}  // namespace obt
