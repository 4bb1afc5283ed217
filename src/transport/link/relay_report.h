// What a link thread of a fleet with crosslinks tells the engine for status, pass history and metrics.
#pragma once

#include "transport/link/link_layer.h"

namespace obt {

// A route over which an orbital node has a contact with a station.
struct RouteStatus {
  NodeId station = kNoNode;
  std::vector<NodeId> hops;  // From the next orbital node to the pass holder.
  BitRate downlink_share;
  BitRate uplink_share;
};

struct RelayedBytes {
  std::uint64_t downlink = 0;
  std::uint64_t uplink = 0;

  void operator+=(const RelayedBytes& other) {
    downlink += other.downlink;
    uplink += other.uplink;
  }
  bool operator==(const RelayedBytes&) const = default;
  OBT_FIELDS(downlink, uplink)
};

// By the other end of one of this node's passes, and then by source. A station counts bundles. A holder sees
// only the packets that carry them, with their repairs.
using RelayedTraffic = std::map<NodeId, std::map<NodeId, RelayedBytes>>;

struct RelayReport {
  RelayedTraffic traffic;              // Since the previous report.
  std::vector<LinkStatus> crosslinks;  // Those in contact. Only an orbital node has these and the next.
  std::vector<RouteStatus> routes;
};

}  // namespace obt
