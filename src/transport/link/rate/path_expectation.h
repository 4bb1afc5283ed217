// What the plan or the configuration says about the path to a peer, before anything is measured.
#pragma once

#include "transport/link/rate/planned_windows.h"

namespace obt {

enum class LinkKind { kSpace, kGround };

inline LinkKind get_link_kind(const NodeConfig& first, const NodeConfig& second) {
  return first.role == Role::kOrbital || second.role == Role::kOrbital ? LinkKind::kSpace : LinkKind::kGround;
}

struct PathExpectation {
  BitRate send_rate;  // Never 0.
  BitRate receive_rate;
  std::optional<PlannedWindow> window;  // The nearest one.
};

PathExpectation build_space_expectation(const PlannedWindows& windows, NodeId peer, WallTime time);
PathExpectation build_ground_expectation(const NodeConfig& self, const NodeConfig& peer);

}  // namespace obt
