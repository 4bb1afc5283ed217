// The nodes that nothing waits for: those that an operator has declared lost, and drained stations.
#pragma once

#include "core/retried_job.h"
#include "messaging/message_router.h"
#include "status/pass_record.h"
#include "transfer/command_log.h"

namespace obt {

class DecommissionList {
 public:
  DecommissionList(const NodeContext& context, PeerTable& peers, MessageRouter& router, CommandLog& log,
                   ObjectStore& store);

  void add_node(NodeId node, EventLoop::Completion completion);  // Completes once the store has the command.
  void handle_node_heard(NodeId node);                           // It ends the node's decommission.
  void handle_pass(const PassRecord& pass);  // Without an uplink, only the station hears an orbital node.
  bool is_decommissioned(NodeId node) const;
  bool is_out_of_service(NodeId node) const;  // Decommissioned, or drained and silent.

  ObserverList<> change_observers;

 private:
  ServiceRecord get_service(NodeId node) const;
  void submit_service(NodeId node, const ServiceRecord& service);
  void handle_service_change(const std::string& name);
  JobAttempt prepare_listing(ObjectStore& store);

  const NodeContext& context_;
  const PeerTable& peers_;
  MessageRouter& router_;
  CommandLog& log_;
  const WallTime start_time_ = context_.get_wall_time();
  std::map<NodeId, ServiceRecord> submitted_services_;  // They count before the log has them.
  std::set<std::string> listed_names_;                  // Release 23e9e9e stored its decommissions as a list.
  std::map<NodeId, MonotonicTime> earliest_return_times_;
  RetriedJob listing_job_;
};

}  // namespace obt
