#include "transport/link/relay/message_forwarder.h"

#include <set>

#include "transport/link/relay/relay_messages.h"

namespace obt {
namespace {

// See docs/bundle-format.md.
constexpr std::uint64_t kNeighborService = 32;
constexpr std::uint64_t kRouteBlockType = 210;
constexpr std::uint64_t kRouteBlockNumber = 2;
constexpr std::uint64_t kMessageLifetimeMs = 60'000;

constexpr std::size_t kMaximumUrgentBundleBytes = 4 * kKibibyte;
// The receivers' windows keep a queue much shorter.
constexpr Duration kMaximumQueueDuration = 4s;
constexpr std::uint64_t kMinimumQueueBytes = 4 * kMebibyte;
constexpr std::uint64_t kMaximumQueueBytes = 192 * kMebibyte;

// Returns the nodes from the sender to the destination, and the message. Throws kMalformedData.
std::pair<std::vector<NodeId>, Buffer> decode_routed_bundle(const Buffer& bytes) {
  const Bundle bundle = decode_bundle(bytes);
  const auto block = std::ranges::find(bundle.extensions, kRouteBlockType, &CanonicalBlock::type);
  if (block == bundle.extensions.end())
    throw Error(ErrorCode::kMalformedData, "the bundle has no route block");
  const auto route = decode_value<std::vector<NodeId>>(block->data);
  if (route.size() > kMaximumHopCount + 1 || std::set(route.begin(), route.end()).size() != route.size())
    throw Error(ErrorCode::kMalformedData, "the route of node_count={} is too long or has a loop",
                route.size());
  return {route, bundle.payload};
}

}  // namespace

void MessageForwarder::send_message(const std::vector<NodeId>& hops, const Buffer& message) {
  const LinkSetEnvironment& environment = crosslinks_.get_context().environment;
  std::vector<NodeId> route = hops;
  route.insert(route.begin(), environment.self);
  const Bytes route_block = encode_value(route);
  queue_bundle(
      hops.front(),
      encode_bundle(
          {.primary = {.flags = kBundleMustNotBeFragmented,
                       .destination = {hops.back(), kNeighborService},
                       .source = {environment.self, kNeighborService},
                       .creation_ms = to_dtn_time_ms(environment.loop.get_wall_time()),
                       .sequence_number = ++bundle_count_,
                       .lifetime_ms = kMessageLifetimeMs},
           .extensions = {{.type = kRouteBlockType, .number = kRouteBlockNumber, .data = route_block}},
           .payload_crc_type = CrcType::kNone,
           .payload = message}));
}

void MessageForwarder::handle_bundle(NodeId peer, const Buffer& bytes) try {
  const auto [route, message] = decode_routed_bundle(bytes);
  const auto position = std::ranges::find(route, crosslinks_.get_context().environment.self);
  if (position == route.end() || position == route.begin() || *std::prev(position) != peer)
    throw Error(ErrorCode::kMalformedData, "the route does not lead from node {} to this node", peer);
  if (std::next(position) != route.end()) return queue_bundle(*std::next(position), {.payload = bytes});
  if (NeighborClient* client = client_.get_neighbor_client())
    client->handle_neighbor_message({std::next(route.rbegin()), route.rend()}, message);
} catch (const Error& error) {
  if (error.get_code() != ErrorCode::kMalformedData) throw;
  ++crosslinks_.get_context().rejected_packets.malformed;
}

void MessageForwarder::queue_bundle(NodeId peer, EncodedBundle bundle) {
  PeerLink* link = crosslinks_.find_link(peer);
  if (link == nullptr || link->get_status().state != ContactState::kOpen) return;
  Queue& queue = queues_[peer];
  if (queue.size_bytes >
      std::clamp(compute_capacity_bytes(link->get_status().send_rate, kMaximumQueueDuration),
                 kMinimumQueueBytes, kMaximumQueueBytes))
    return;
  queue.size_bytes += bundle.size();
  auto& bundles = queue.bundles[bundle.size() <= kMaximumUrgentBundleBytes ? 0 : 1];
  bundles.push_back(std::move(bundle));
  link->notify_bundle_ready();
}

std::optional<OutboundBundle> MessageForwarder::take_bundle(NodeId peer) {
  Queue& queue = queues_[peer];
  for (std::deque<EncodedBundle>& bundles : queue.bundles) {
    if (bundles.empty()) continue;
    OutboundBundle outbound{std::move(bundles.front()), ++bundle_count_};
    bundles.pop_front();
    queue.size_bytes -= outbound.bundle.size();
    return outbound;
  }
  return std::nullopt;
}

}  // namespace obt
