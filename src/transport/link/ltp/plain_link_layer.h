// Adds plain-ltp links, which other DTN software can relay, to the encrypted link layer.
//
// The encrypted layer still runs the contact with such a peer: each of its beacons and control packets
// travels as one bundle, so custody signals stay authenticated across a relay. Only the peer's other bundles
// bypass it.
#pragma once

#include <set>

#include "transport/link/link_set.h"

namespace obt {

using LinkSetFactory = std::function<std::unique_ptr<LinkSet>(const LinkSetEnvironment&, LinkSetClient&)>;

// LTP's version nibble is 0, which no encrypted packet starts with.
inline bool is_ltp_datagram(ByteView datagram) { return datagram[0] >> 4 == 0; }
std::set<NodeId> list_plain_peers(const ClusterConfig& cluster, NodeId self);
// Returns the encrypted layer itself if this node has no plain-ltp link.
std::unique_ptr<LinkSet> add_plain_links(const LinkSetEnvironment& environment, LinkSetClient& client,
                                         const LinkSetFactory& create_encrypted_layer);

}  // namespace obt
