// Resolves the node names in the rows of a plan, ignoring letter case.
#pragma once

#include <map>
#include <unordered_map>

#include "base/config/cluster_config.h"
#include "base/config/text_values.h"

namespace obt {

class NodeNameIndex {
 public:
  // A current name goes before a former one.
  explicit NodeNameIndex(const ClusterConfig& cluster, const std::map<std::string, NodeId>& former_names = {})
      : cluster_(cluster) {
    for (const NodeConfig& node : cluster.nodes) nodes_.emplace(to_lower_case(node.name), &node);
    for (const auto& [name, id] : former_names) {
      if (const NodeConfig* node = cluster.find_node(id)) nodes_.emplace(to_lower_case(name), node);
    }
  }

  bool contains(std::string_view name) const { return nodes_.contains(to_lower_case(name)); }

  // Throws if the cluster has no node `name`, or if that node has another role.
  NodeId get_node_id(std::string_view name, Role expected_role) const {
    const auto entry = nodes_.find(to_lower_case(name));
    const NodeConfig& node = entry != nodes_.end() ? *entry->second : cluster_.get_node(name);
    if (node.role == expected_role) return node.id;
    throw Error(ErrorCode::kInvalidArgument, "'{}' has the role {}, expected {}", name, to_string(node.role),
                to_string(expected_role));
  }

 private:
  const ClusterConfig& cluster_;
  std::unordered_map<std::string, const NodeConfig*> nodes_;  // By lower-case name.
};

}  // namespace obt
