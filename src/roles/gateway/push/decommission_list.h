// The nodes that nothing waits for: those that an operator has declared lost, and drained stations.
#pragma once

#include "base/core/retried_job.h"
#include "custody/messaging/message_router.h"
#include "roles/common/command_log.h"

namespace obt {

class DecommissionList {
 public:
  DecommissionList(const NodeContext& context, PeerTable& peers, MessageRouter& router, CommandLog& log,
                   ObjectStore& store, std::function<void()> handle_change);

  void add_node(NodeId node, EventLoop::Completion completion);  // Completes once the store has the command.
  void handle_node_heard(NodeId node);                           // It ends the node's decommission.
  void handle_peer_status(NodeId node, const PeerStatus& status);
  void handle_service_change();  // In the command log.
  void handle_command_log_end() { listing_job_.schedule_attempt(); }
  std::map<NodeId, DecommissionNotice> list_notices() const;  // For each station's ReturnDetector.
  bool is_decommissioned(NodeId node) const;
  bool is_out_of_service(NodeId node) const;  // Decommissioned, or drained and silent.
  ServiceRecord get_service(NodeId node) const;

 private:
  std::uint64_t get_command_nonce(NodeId node) const;
  void end_decommission(NodeId node);
  void submit_service(NodeId node, const ServiceRecord& service);
  void store_notices();
  JobAttempt prepare_listing(ObjectStore& store);

  const NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  CommandLog& log_;
  const std::function<void()> handle_change_;
  const std::map<NodeId, DecommissionNotice> stored_notices_;  // From the previous process.
  std::map<NodeId, ServiceRecord> submitted_services_;         // They count before the log has them.
  std::set<std::string> listed_names_;  // Release 23e9e9e stored its decommissions as a list.
  std::map<std::pair<NodeId, std::uint64_t>, MonotonicTime> read_times_;  // By node and command nonce.
  RetriedJob listing_job_;
  Timer store_timer_{context_.loop, [this] { store_notices(); }};
};

}  // namespace obt
