// Maps peers to the socket addresses that cluster.toml gives, without blocking the loop on DNS.
#pragma once

#include <unordered_map>

#include "base/config/cluster_config.h"
#include "base/core/event_loop.h"
#include "base/platform/socket_address.h"

namespace obt {

class PeerResolver {
 public:
  PeerResolver(const ClusterConfig& cluster, NodeId self, int family, EventLoop& loop)
      : cluster_(cluster), self_(self), family_(family), loop_(loop) {}

  // Null while the peer's host name is unresolved.
  const SocketAddress* find_address(NodeId peer);
  void expire_addresses();  // Call it after the ClusterConfig changed.

 private:
  struct Entry {
    std::optional<SocketAddress> address;
    MonotonicTime expiry;
  };

  void refresh_address(NodeId peer, Entry& entry);

  const ClusterConfig& cluster_;
  NodeId self_;
  int family_;
  EventLoop& loop_;
  std::unordered_map<NodeId, Entry> entries_;  // Never erased, so lookups may hold references.
};

}  // namespace obt
