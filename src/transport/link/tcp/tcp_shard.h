// Adds the links of protocol "tcp" to a LinkShard.
#pragma once

#include "transport/link/link_shard.h"

namespace obt {

// Calls that concern other peers go to datagram_shard. Requires environment.streams.
std::unique_ptr<LinkShard> add_tcp_links(const ShardEnvironment& environment, ShardClient& client,
                                         std::unique_ptr<LinkShard> datagram_shard);

}  // namespace obt
