// Adds the links of protocol "tcp" to a LinkSet.
#pragma once

#include "transport/link/link_set.h"

namespace obt {

// Calls that concern other peers go to datagram_link_set. Requires environment.streams.
std::unique_ptr<LinkSet> add_tcp_links(const LinkSetEnvironment& environment, LinkSetClient& client,
                                       std::unique_ptr<LinkSet> datagram_link_set);

}  // namespace obt
