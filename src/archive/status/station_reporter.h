// Sends a station's summary and passes to every gateway, and what it missed to a gateway that returns.
#pragma once

#include "archive/status/messages.h"
#include "archive/status/pass_history.h"
#include "custody/messaging/message_router.h"

namespace obt {

class StationReporter {
 public:
  StationReporter(const NodeContext& context, PeerTable& peers, MessageRouter& router, PassHistory& passes,
                  std::function<NodeSummary()> summarize_node);

  void schedule_report();
  void handle_gateway_contact(NodeId gateway, ContactState state);

 private:
  void start_reports();
  void send_reports(const PassHistory::Records& changed_passes);
  void send_report(NodeId gateway, const PassHistory::Records& passes);

  const NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  PassHistory& passes_;
  const std::function<NodeSummary()> summarize_node_;
  std::set<PassId> changed_ids_;
  bool is_committing_ = false;
  // For each gateway: it has the passes that ended before this time.
  std::map<NodeId, WallTime> reported_times_;
  std::map<NodeId, WallTime> first_report_times_;  // In the current contact with each gateway.
  Timer report_timer_{context_.loop, [this] { start_reports(); }};
};

}  // namespace obt
