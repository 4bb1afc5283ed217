#include "transport/link/link_threads.h"

#include "transport/link/ltp/plain_link_layer.h"
#include "transport/link/session/packet_format.h"

namespace obt {
namespace {

constexpr std::size_t kMaximumThreadCount = 7;
constexpr std::size_t kCoresPerThread = 3;  // The others verify, write and forward what it receives.

}  // namespace

// An orbital node's few contacts depend on each other at a handover, and plain-ltp peers can share a relay.
std::size_t choose_link_thread_count(const ClusterConfig& cluster, NodeId self, std::size_t core_count) {
  if (cluster.get_node(self).role == Role::kOrbital || !list_plain_peers(cluster, self).empty()) return 1;
  // An odd count also spreads ids that are all even.
  return std::min({core_count / kCoresPerThread, cluster.nodes.size(), kMaximumThreadCount}) | 1;
}

std::size_t select_link_thread(NodeId peer, std::size_t thread_count) {
  return get_sender_hint(peer) % thread_count;
}

std::size_t select_link_thread(ByteView datagram, std::size_t thread_count) {
  return read_sender_hint(datagram) % thread_count;
}

}  // namespace obt
