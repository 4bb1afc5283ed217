// The control messages of a crosslink. Each is sent when its content changes, and holds until the crosslink
// closes.
#pragma once

#include "transport/link/neighborhood.h"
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

// One rate for each direction of a circuit.
struct CircuitRates {
  BitRate downlink;
  BitRate uplink;

  bool operator==(const CircuitRates&) const = default;
  OBT_FIELDS(downlink, uplink)
};

inline constexpr BitRate kUnlimitedShare = BitRate::from_mbps(1e9);

// Opens or updates a circuit. It travels from the source to the pass holder.
struct CircuitRequest {
  CircuitId circuit;
  std::uint64_t number = 0;            // The source changes it with the route.
  std::vector<NodeId> remaining_hops;  // After the receiver.
  std::uint8_t hop_count = 0;          // Of the whole route.
  std::optional<PassBid> downlink;
  std::optional<PassBid> uplink;
  CircuitRates limits;                        // What the hops before the receiver offer.
  std::optional<Duration> downlink_duration;  // Until the source has sent its last data, if that is soon.
  Duration round_trip_time{};                 // Of the hops before the receiver.
  WallTime send_time;                         // On the clock of the bids.

  OBT_FIELDS(circuit, number, remaining_hops, hop_count, downlink, uplink, limits, downlink_duration,
             round_trip_time, send_time)
};

// It travels from the pass holder to the source.
struct CircuitGrant {
  CircuitId circuit;
  std::uint64_t number = 0;
  CircuitRates limits;  // What the hops after the receiver offer.

  OBT_FIELDS(circuit, number, limits)
};

// It travels away from the node that ended the circuit.
struct CircuitEnd {
  CircuitId circuit;
  std::uint64_t number = 0;

  OBT_FIELDS(circuit, number)
};

// The hops of an advertised Neighbor start with the sender.
using RelayMessage = std::variant<RouteList, CircuitRequest, CircuitGrant, CircuitEnd, Neighbor>;

}  // namespace obt
