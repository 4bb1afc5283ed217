// The actual passes and crosslinks of a run as a flow network, which changes with time.
#pragma once

#include <map>

#include "programs/lab/analysis/run_index.h"

namespace obt {

// One row of contacts.csv or crosslinks.csv, or a part of one.
struct SpaceEdge {
  NodeId node = kNoNode;
  NodeId peer = kNoNode;  // kNoNode stands for the ground.
  Duration start{};
  Duration end{};
  double bytes_per_second = 0;  // After loss.
  std::size_t pass_index = 0;   // Of an edge to the ground: an index into RunIndex::passes.
};

// A crosslink has the same rate each way, so the flow of pulls is also computed toward the ground.
std::vector<SpaceEdge> list_space_edges(const RunIndex& run, Direction direction);

class SpaceNetwork {
 public:
  explicit SpaceNetwork(std::vector<SpaceEdge> edges);

  // Selects the edges that exist at `time`, which must not decrease, and removes all flow.
  void advance_time(Duration time);
  Duration get_next_change_time() const;  // kUnlimitedDuration if no edge starts or ends later.

  // Adds the largest flow from `source` to the ground that reduces no earlier source's flow. Returns its
  // rate.
  double add_maximum_flow(NodeId source);
  std::map<std::size_t, double> get_pass_rates() const;  // Of the flow, by pass index.

 private:
  struct Arc {
    NodeId head = kNoNode;
    double residual_rate = 0;
    const SpaceEdge* edge = nullptr;
  };

  std::vector<std::size_t> find_augmenting_path(NodeId source);

  std::vector<SpaceEdge> edges_;  // Sorted by start.
  std::size_t started_count_ = 0;
  std::vector<const SpaceEdge*> current_edges_;
  std::vector<Arc> arcs_;  // The reverse of arcs_[index] is arcs_[index ^ 1].
  std::map<NodeId, std::vector<std::size_t>> arc_indexes_;  // By tail. Only nodes that may reach the ground.
};

}  // namespace obt
