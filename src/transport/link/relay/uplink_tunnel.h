// Carries a station's datagrams for a relayed source to the holder of the pass.
//
// The station's contact with the holder may belong to another link thread, so a tag under their pair key
// authenticates this hop instead of their session. The source rejects replays.
#pragma once

#include "transport/link/relay/multipath_link_set.h"

namespace obt {

RelaySender create_uplink_tunnel(const LinkSetEnvironment& environment);

struct RelayedDatagram {
  CircuitId circuit;
  ByteView bytes;
};

RelayedDatagram parse_relayed_segment(ByteView segment);  // Throws kMalformedData, as does the next.
// Returns nullopt if the tag is wrong. `datagram` starts with kRelayedUplinkFirstByte.
std::optional<RelayedDatagram> open_relayed_uplink(ByteView datagram, const KeyRing& keys);

}  // namespace obt
