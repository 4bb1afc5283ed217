#include "roles/node/known_nodes.h"

#include <spdlog/spdlog.h>

#include "archive/object_store/record_format.h"
#include "base/config/removed_node.h"
#include "base/core/file_operations.h"

namespace obt {

// A node also starts with a damaged file or a full disk. It reports transfers_stranded if it lacks an id.
KnownNodes::KnownNodes(FileSystem& file_system, const ClusterConfig& cluster, const NodeConfig& self)
    : file_system_(file_system) {
  if (self.role == Role::kOrbital) return;
  path_ = self.data_directory / "known_nodes";
  try {
    if (file_system.get_status(path_))
      stored_ = decode_record<Record>(path_, read_whole_file(file_system, path_));
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", path_.string(), error.what());
    if (error.get_code() != ErrorCode::kMalformedData)
      path_.clear();  // It may be intact, so it is not replaced.
  }
  removed_nodes_ = stored_.nodes;
  // Only a replaced id gets an entry. Any other may return by a reload, which cannot rename a node.
  std::erase_if(removed_nodes_, [&](const auto& entry) {
    return cluster.find_node(entry.first) != nullptr ||
           std::ranges::count(cluster.nodes, entry.second.name, &NodeConfig::name) == 0;
  });
}

void KnownNodes::store_nodes(const ClusterConfig& cluster, const KeySet& keys) const {
  if (path_.empty()) return;
  Record updated = stored_;
  for (const NodeId id : cluster.list_nodes(Role::kOrbital)) {
    Node& node = updated.nodes[id];
    node.name = cluster.get_node(id).name;
    if (keys.list_public_keys(id).empty()) continue;  // The key file is truncated.
    node.keys = keys.list_public_keys(id);
    std::ranges::copy(keys.list_retired_keys(id), std::back_inserter(node.keys));
  }
  try {
    if (updated.nodes != stored_.nodes) replace_file_durably(file_system_, path_, encode_record(updated));
  } catch (const Error& error) {
    spdlog::warn("cannot update {}: {}", path_.string(), error.what());
  }
}

ClusterConfig KnownNodes::add_removed_nodes(ClusterConfig cluster) const {
  for (const auto& [id, node] : removed_nodes_) cluster.nodes.push_back(create_removed_node(id, node.name));
  std::ranges::sort(cluster.nodes, {}, &NodeConfig::id);
  return cluster;
}

KeySet KnownNodes::retire_removed_keys(KeySet keys) const {
  keys.list_public_keys = [nodes = removed_nodes_, list_keys = keys.list_public_keys](NodeId id) {
    return nodes.contains(id) ? std::vector<PublicKey>() : list_keys(id);
  };
  keys.list_retired_keys = [nodes = removed_nodes_, list_keys = keys.list_retired_keys](NodeId id) {
    return nodes.contains(id) ? nodes.at(id).keys : list_keys(id);
  };
  return keys;
}

}  // namespace obt
