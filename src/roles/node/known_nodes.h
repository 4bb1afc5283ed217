// The names and public keys of all orbital nodes that a ground node's cluster file has ever listed.
#pragma once

#include <map>

#include "base/config/cluster_config.h"
#include "base/security/node_key_ring.h"
#include "base/wire/stored_value.h"

namespace obt {

class KnownNodes {
 public:
  // Reads DATA_DIRECTORY/known_nodes. Blocks.
  KnownNodes(FileSystem& file_system, const ClusterConfig& cluster, const NodeConfig& self);

  void store_nodes(const ClusterConfig& cluster, const KeySet& keys) const;  // Adds them to the file. Blocks.
  ClusterConfig add_removed_nodes(ClusterConfig cluster) const;
  // A removed node's keys are retired: they verify the manifests that ground nodes relay, and open no link.
  KeySet retire_removed_keys(KeySet keys) const;

 private:
  struct Node {
    std::string name;
    std::vector<PublicKey> keys;

    bool operator==(const Node&) const = default;
    OBT_FIELDS(name, keys)
  };
  struct Record {
    std::map<NodeId, Node> nodes;

    OBT_FIELDS(nodes)
  };

  FileSystem& file_system_;
  Path path_;  // Empty on an orbital node.
  Record stored_;
  std::map<NodeId, Node> removed_nodes_;
};

}  // namespace obt
