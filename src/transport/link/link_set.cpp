#include "transport/link/link_set.h"

#include "transport/link/ltp/plain_link_layer.h"
#include "transport/link/relay/relay_link_set.h"
#include "transport/link/relay/uplink_tunnel.h"
#include "transport/link/session/encrypted_link_set.h"
#include "transport/link/tcp/tcp_link_set.h"

namespace obt {
namespace {

std::unique_ptr<LinkSet> create_encrypted_link_set(const LinkSetEnvironment& environment,
                                                   LinkSetClient& client) {
  const ClusterConfig& cluster = environment.cluster;
  if (cluster.has_crosslinks() && cluster.get_node(environment.self).role == Role::kStation)
    return std::make_unique<MultipathLinkSet>(environment, client, create_uplink_tunnel(environment));
  return std::make_unique<EncryptedLinkSet>(environment, client);
}

}  // namespace

std::unique_ptr<LinkSet> create_link_set(const LinkSetEnvironment& environment, LinkSetClient& client) {
  const ClusterConfig& cluster = environment.cluster;
  if (cluster.has_crosslinks() && cluster.get_node(environment.self).role == Role::kOrbital &&
      list_plain_peers(cluster, environment.self).empty())
    return create_relay_link_set(environment, client);
  auto link_set = add_plain_links(environment, client, create_encrypted_link_set);
  return environment.streams != nullptr ? add_tcp_links(environment, client, std::move(link_set))
                                        : std::move(link_set);
}

}  // namespace obt
