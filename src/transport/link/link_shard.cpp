#include "transport/link/link_shard.h"

#include "transport/link/ltp/plain_link_layer.h"
#include "transport/link/relay/relay_shard.h"
#include "transport/link/relay/uplink_tunnel.h"
#include "transport/link/session/encrypted_shard.h"
#include "transport/link/tcp/tcp_shard.h"

namespace obt {
namespace {

std::unique_ptr<LinkShard> create_encrypted_shard(const ShardEnvironment& environment, ShardClient& client) {
  const ClusterConfig& cluster = environment.cluster;
  if (cluster.has_crosslinks() && cluster.get_node(environment.self).role == Role::kStation)
    return std::make_unique<MultipathShard>(environment, client, create_uplink_tunnel(environment));
  return std::make_unique<EncryptedShard>(environment, client);
}

}  // namespace

std::unique_ptr<LinkShard> create_link_shard(const ShardEnvironment& environment, ShardClient& client) {
  const ClusterConfig& cluster = environment.cluster;
  if (cluster.has_crosslinks() && cluster.get_node(environment.self).role == Role::kOrbital &&
      list_plain_peers(cluster, environment.self).empty())
    return create_relay_shard(environment, client);
  auto shard = add_plain_links(environment, client, create_encrypted_shard);
  return environment.streams != nullptr ? add_tcp_links(environment, client, std::move(shard))
                                        : std::move(shard);
}

}  // namespace obt
