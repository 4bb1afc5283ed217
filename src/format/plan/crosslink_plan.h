// The predicted links between orbital nodes, and the table that lists them.
#pragma once

#include "base/config/cluster_config.h"
#include "base/config/text_file.h"

namespace obt {

struct Crosslink {
  NodeId node = kNoNode;
  NodeId peer = kNoNode;
  WallTime start;
  WallTime end;
  BitRate rate;  // Of each direction.

  bool operator==(const Crosslink&) const = default;
};

// Reads the columns node,peer,start,end,mbps. Throws kInvalidArgument with the file, line and cause.
std::vector<Crosslink> read_crosslink_file(const TextSource& source, const ClusterConfig& cluster);

struct InitialCrosslinks {
  std::vector<Crosslink> crosslinks;
  std::string error;  // Why `crosslinks` is empty, if the file could not be read.
};

// For a node's start, which an outdated file must not prevent. Only an orbital node reads the file.
InitialCrosslinks read_initial_crosslinks(const ClusterConfig& cluster, NodeId local_node);

std::string format_crosslinks(std::span<const Crosslink> crosslinks, const ClusterConfig& cluster);

}  // namespace obt
