// Applies the fleet's members to a node's ClusterConfig.
#pragma once

#include "roles/node/fleet/membership.h"

namespace obt {

// For a process that is starting. `cluster` is the cluster file.
ClusterConfig resolve_members(ClusterConfig cluster, const Membership& membership, NodeId self);

struct MemberUpdate {
  ClusterConfig cluster;
  std::vector<std::string> deferred_changes;  // They need a restart.
};

// For a running process, which keeps an entry for every node that it has known.
MemberUpdate update_members(const ClusterConfig& running, const Membership& membership, NodeId self);

// The node's own settings that differ from the document's, and that only its cluster file can change.
std::vector<std::string> list_unapplied_settings(const NodeConfig& self, const Membership& membership);
std::map<std::string, NodeId> list_former_names(const Membership& membership);  // Of renamed members.

}  // namespace obt
