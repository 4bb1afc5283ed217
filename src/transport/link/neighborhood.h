// What an orbital node knows of the nearest nodes that crosslinks reach, and the messages between them.
#pragma once

#include "base/wire/tagged_encoding.h"

namespace obt {

inline constexpr std::size_t kMaximumNeighborCount = 64;
inline constexpr std::size_t kMaximumAnnouncementBytes = 16 * kKibibyte;

struct Neighbor {
  NodeId node = kNoNode;
  std::vector<NodeId> hops;  // The shortest route, which ends with `node`. Empty: it is no longer a neighbor.
  Bytes announcement;        // The latest. Only each hop authenticates it.

  OBT_FIELDS(node, hops, announcement)
};

class NeighborClient {
 public:
  virtual ~NeighborClient() = default;
  virtual void handle_neighbor(const Neighbor& neighbor) = 0;  // It has changed.
  // return_hops ends with the node that the message names as its sender. Nothing authenticates that.
  virtual void handle_neighbor_message(const std::vector<NodeId>& return_hops, const Buffer& message) = 0;
};

}  // namespace obt
