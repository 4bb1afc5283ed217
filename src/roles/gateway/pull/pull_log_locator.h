// Finds the pull log of an orbital node. A log has the name that its node had at its first pull, and stays
// with that id. A node without a log inherits that of its name, unless another node in the cluster file uses
// it.
#pragma once

#include <mutex>

#include "archive/object_store/record_log.h"
#include "base/config/cluster_config.h"

namespace obt {

class PullLogLocator {
 public:
  PullLogLocator(ObjectStore& store, const ClusterConfig& cluster);

  // Returns the log's key. The caller has read the log current_key up to `position`. Thread-safe; blocks and
  // throws Error.
  std::string locate_log(const NodeConfig& node, const std::string& current_key, const LogPosition& position);
  bool is_configured(NodeId node) const { return configured_ids_.contains(node); }  // Thread-safe.

 private:
  // The node of the log's last pull, or kNoNode. The log is known to have had known_count records.
  NodeId find_node(const std::string& key, std::uint64_t known_count = 0);

  ObjectStore& store_;
  std::set<NodeId> configured_ids_;            // Without removed nodes.
  std::map<std::string, NodeId> named_nodes_;  // The same, by the log key of their names.
  std::mutex mutex_;
  std::map<std::pair<std::uint64_t, std::string>, NodeId> cached_nodes_;  // By epoch and key.
};

}  // namespace obt
