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

}  // namespace obt
