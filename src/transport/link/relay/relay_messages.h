// The control messages of a crosslink. Each is sent when its content changes, and holds until the crosslink
// closes.
#pragma once

#include "transport/link/pass_sharing.h"
#include "transport/link/session/packet_format.h"

namespace obt {

inline constexpr std::size_t kMaximumHopCount = 24;

// A way to a pass that is under way.
struct PassRoute {
  NodeId station = kNoNode;
  std::vector<NodeId> hops;  // From the next orbital node to the pass holder. Empty for a node's own pass.
  RelayPath path;
  std::optional<BitRate> crosslink_rate;  // The lowest of the hops that are planned.

  bool operator==(const PassRoute&) const = default;
  OBT_FIELDS(station, hops, path, crosslink_rate)
};

struct RouteList {
  std::vector<PassRoute> routes;

  OBT_FIELDS(routes)
};

// Opens or updates a circuit. It travels from the source to the pass holder.
struct CircuitRequest {
  CircuitId circuit;
  std::uint64_t number = 0;            // The source changes it with the route.
  std::vector<NodeId> remaining_hops;  // After the receiver.
  std::optional<PassClaim> downlink;
  std::optional<PassClaim> uplink;
  std::optional<BitRate> crosslink_rate;  // Of the route.
  WallTime send_time;                     // On the clock of the claims.

  bool operator==(const CircuitRequest&) const = default;
  OBT_FIELDS(circuit, number, remaining_hops, downlink, uplink, crosslink_rate, send_time)
};

// It travels from the pass holder to the source.
struct CircuitGrant {
  CircuitId circuit;
  std::uint64_t number = 0;
  PassGrant grant;

  OBT_FIELDS(circuit, number, grant)
};

// It travels away from the node that ended the circuit.
struct CircuitEnd {
  CircuitId circuit;
  std::uint64_t number = 0;

  OBT_FIELDS(circuit, number)
};

using RelayMessage = std::variant<RouteList, CircuitRequest, CircuitGrant, CircuitEnd>;

}  // namespace obt
