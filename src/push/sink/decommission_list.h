// The nodes that an operator has declared gone for good. Gateways share the list through the object store.
#pragma once

#include "messaging/peer_table.h"
#include "object_store/object_store.h"

namespace obt {

class DecommissionList {
 public:
  DecommissionList(const NodeContext& context, PeerTable& peers, std::shared_ptr<ObjectStore> store);

  void add_node(NodeId node, EventLoop::Completion completion);  // Completes once that is durable.
  void handle_node_heard(NodeId node);                           // A node that returns is in service again.
  void schedule_refresh();  // Call it while waiting for a node, which another gateway may decommission.
  bool is_gone(NodeId node) const;

  ObserverList<> change_observers;

 private:
  void read_store();

  const NodeContext& context_;
  PeerTable& peers_;
  std::shared_ptr<ObjectStore> store_;
  std::set<std::string> names_;
  std::set<std::string> returned_names_;  // Their records are yet to be removed.
  std::uint64_t version_ = 0;             // Counts local changes, which outdate a running read.
  bool has_read_store_ = false;
  bool is_reading_ = false;
  Timer read_timer_{context_.loop, [this] { read_store(); }};
};

}  // namespace obt
