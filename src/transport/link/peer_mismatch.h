// A difference between two nodes that prevents any contact between them.
#pragma once

#include "base/config/cluster_config.h"
#include "base/core/problem.h"

namespace obt {

inline constexpr ProblemKind kPeerIncompatibleProblem{"peer_incompatible", Severity::kCritical};

enum class MismatchKind { kWireVersion, kProtocol, kKeys };

struct PeerMismatch {
  MismatchKind kind = MismatchKind::kKeys;
  int wire_version = 0;                            // The peer's, for kWireVersion.
  LinkProtocol protocol = LinkProtocol::kCompact;  // The peer's, for kProtocol.

  bool operator==(const PeerMismatch&) const = default;
};

Problem describe_mismatch(const ClusterConfig& cluster, NodeId self, NodeId peer,
                          const PeerMismatch& mismatch);

}  // namespace obt
