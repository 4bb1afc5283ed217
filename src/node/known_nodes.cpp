#include "node/known_nodes.h"

#include <spdlog/spdlog.h>

#include "config/removed_node.h"
#include "core/file_operations.h"
#include "object_store/record_format.h"
#include "security/key_files.h"

namespace obt {

// A node also starts with a damaged file or a full disk. It reports transfers_stranded if it lacks an id.
KnownNodes::KnownNodes(FileSystem& file_system, const ClusterConfig& cluster, const NodeConfig& self) {
  if (self.role == Role::kOrbital) return;
  const Path path = self.data_directory / "known_nodes";
  Record stored;
  try {
    if (file_system.get_status(path))
      stored = decode_record<Record>(path, read_whole_file(file_system, path));
  } catch (const Error& error) {
    spdlog::warn("ignoring {}: {}", path.string(), error.what());
  }
  Record updated = stored;
  const KeySet keys = load_key_set(cluster, self);
  for (const NodeId id : cluster.list_nodes(Role::kOrbital)) {
    Node& node = updated.nodes[id] = {cluster.get_node(id).name, keys.list_public_keys(id)};
    std::ranges::copy(keys.list_retired_keys(id), std::back_inserter(node.keys));
  }
  try {
    if (updated.nodes != stored.nodes) replace_file_durably(file_system, path, encode_record(updated));
  } catch (const Error& error) {
    spdlog::warn("cannot update {}: {}", path.string(), error.what());
  }
  removed_nodes_ = std::move(stored.nodes);
  // Only a replaced id gets an entry. Any other may return by a reload, which cannot rename a node.
  std::erase_if(removed_nodes_, [&](const auto& entry) {
    return cluster.find_node(entry.first) != nullptr ||
           std::ranges::count(cluster.nodes, entry.second.name, &NodeConfig::name) == 0;
  });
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
