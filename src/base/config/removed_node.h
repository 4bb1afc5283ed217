// A ground node keeps an entry for each orbital node id that has left the cluster file, so that the pushes
// which it holds for that id still reach recovered/. Such an entry has no addresses, and is named NAME@ID.
// Every node keeps one for each member that the fleet document removes, whose claims it may have. If that
// happens while the process runs, the entry keeps its name and addresses.
#pragma once

#include "base/config/cluster_config.h"

namespace obt {

inline NodeConfig create_removed_node(NodeId id, const std::string& configured_name) {
  return {.name = configured_name + '@' + std::to_string(id),
          .id = id,
          .role = Role::kOrbital,
          .is_removed = true};
}

inline bool is_removed_node(const NodeConfig& node) { return node.is_removed; }

// The name that the node has, or had, in the cluster file.
inline std::string get_configured_name(const NodeConfig& node) {
  const bool has_suffix = node.is_removed && node.name.ends_with('@' + std::to_string(node.id));
  return has_suffix ? node.name.substr(0, node.name.rfind('@')) : node.name;
}

}  // namespace obt
