#include "transport/link/link_shard.h"

#include "transport/link/ltp/plain_link_layer.h"
#include "transport/link/relay/relay_shard.h"
#include "transport/link/session/encrypted_shard.h"
#include "transport/link/tcp/tcp_shard.h"

namespace obt {

std::unique_ptr<LinkShard> create_link_shard(const ShardEnvironment& environment, ShardClient& client) {
  const ClusterConfig& cluster = environment.cluster;
  if (cluster.has_crosslinks() && cluster.get_node(environment.self).role == Role::kOrbital &&
      list_plain_peers(cluster, environment.self).empty())
    return create_relay_shard(environment, client);
  auto shard = add_plain_links(
      environment, client, [](auto&... arguments) { return std::make_unique<EncryptedShard>(arguments...); });
  return environment.streams != nullptr ? add_tcp_links(environment, client, std::move(shard))
                                        : std::move(shard);
}

}  // namespace obt
