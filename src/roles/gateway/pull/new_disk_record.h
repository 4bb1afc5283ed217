// Which orbital nodes a gateway has not heard since its disk was new. The store may have been restored with
// that disk's loss, so those nodes may have pulls that no ground node knows.
#pragma once

#include "custody/messaging/node_context.h"

namespace obt {

class NewDiskRecord {
 public:
  explicit NewDiskRecord(NodeContext& context);

  void handle_node_heard(NodeId orbital_node);

  WallTime get_creation_time() const { return state_.creation_time; }
  // kNoNode if each of `nodes` has been heard or decommissioned.
  NodeId find_unheard_node(std::span<const NodeId> nodes) const;

 private:
  struct State {
    WallTime creation_time;
    std::vector<NodeId> unheard_nodes;

    OBT_FIELDS(creation_time, unheard_nodes)
  };

  NodeContext& context_;
  State state_;
};

}  // namespace obt
