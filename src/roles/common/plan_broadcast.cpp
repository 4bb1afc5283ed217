#include "roles/common/plan_broadcast.h"

#include <boost/endian/conversion.hpp>

#include "format/manifest/hash_chain.h"

namespace obt {
namespace {

constexpr std::size_t kChunkBytes = kMaximumBeaconPayloadBytes - 48;  // The rest holds the other fields.
constexpr std::size_t kMaximumChunkCount = kMaximumBundleBytes / kChunkBytes;
// A node that knows the contact answers sooner, and its acquisition should not wait behind larger beacons.
constexpr Duration kSilenceBeforeBroadcast = 1s;
constexpr Duration kUpdateInterval = 500ms;
constexpr std::size_t kMaximumConcurrentContactCount = 256;
// Each chunk lasts for about two beacons, which take up to half of the uplink, at intervals of 10 ms or more.
constexpr Duration kMinimumChunkInterval = 20ms;
constexpr Duration kMinimumCrosslinkChunkInterval = 150ms;  // A crosslink has a beacon every 100 ms.
constexpr Duration kRequestRetryInterval = 3s;
constexpr std::size_t kUplinkBytesPerChunk = 5 * kMaximumBeaconPayloadBytes;

bool transmits_only_when_planned(const NodeConfig* node) {
  return node != nullptr && node->role == Role::kOrbital && node->transmit == TransmitPolicy::kPlanned;
}

}  // namespace

PlanBroadcaster::PlanBroadcaster(CustodyAgent& agent, std::function<void(NodeId)> request_document)
    : context_(agent.context),
      link_(*agent.link),
      peers_(agent.peers),
      relays_(agent.relays),
      request_document_(std::move(request_document)) {
  update_timer_.arm_after(0s);
}

std::map<NodeId, BitRate> PlanBroadcaster::list_silent_nodes() const {
  std::map<NodeId, BitRate> uplinks;
  if (context_.plan->get_version() == 0) return uplinks;
  const WallTime now = context_.get_wall_time();
  const std::vector<Contact> rows =
      context_.plan->list_upcoming_pass_rows(context_.self, now, kMaximumConcurrentContactCount);
  std::map<NodeId, WallTime> first_starts;
  for (const Contact& row : rows) {
    const WallTime pass_start = first_starts.try_emplace(row.node, row.start).first->second;
    if (row.start <= now && now < row.end && now >= pass_start + kSilenceBeforeBroadcast &&
        row.uplink > BitRate{} && peers_.get_silence(row.node) >= kSilenceBeforeBroadcast &&
        transmits_only_when_planned(context_.cluster.find_node(row.node)))
      uplinks.try_emplace(row.node, row.uplink);
  }
  return uplinks;
}

std::map<NodeId, BitRate> PlanBroadcaster::list_silent_neighbors() const {
  std::map<NodeId, BitRate> rates;
  if (context_.plan->get_version() == 0) return rates;
  const WallTime now = context_.get_wall_time();
  for (const Crosslink& row : context_.plan->get_relay_plan().crosslinks) {
    if (row.start + kSilenceBeforeBroadcast > now) break;
    const NodeId neighbor = row.node == context_.self ? row.peer : row.node;
    if (now < row.end && transmits_only_when_planned(context_.cluster.find_node(neighbor)) &&
        std::ranges::count(relays_.get_status().crosslinks, neighbor, &LinkStatus::peer) == 0)
      rates.try_emplace(neighbor, row.rate);
  }
  return rates;
}

void PlanBroadcaster::update_broadcasts() {
  const bool is_orbital = context_.is_orbital(context_.self);
  const std::map<NodeId, BitRate> uplinks = is_orbital ? list_silent_neighbors() : list_silent_nodes();
  std::erase_if(broadcasts_, [&](const auto& item) {
    const bool has_ended = !uplinks.contains(item.first);
    if (has_ended) link_.set_beacon_payload(item.first, {});
    return has_ended;
  });
  for (const auto& [node, uplink] : uplinks) {
    const auto [item, is_new] = broadcasts_.try_emplace(node, *this, node);
    Broadcast& broadcast = item->second;
    broadcast.chunk_interval = std::max(is_orbital ? kMinimumCrosslinkChunkInterval : kMinimumChunkInterval,
                                        compute_transmission_time(kUplinkBytesPerChunk, uplink).value_or(0s));
    if (!is_new &&
        (!broadcast.document.empty() || context_.get_time() < broadcast.request_time + kRequestRetryInterval))
      continue;
    broadcast.request_time = context_.get_time();
    request_document_(node);
  }
  if (std::ranges::any_of(context_.cluster.nodes,
                          [](auto& node) { return transmits_only_when_planned(&node); }))
    update_timer_.arm_after(kUpdateInterval);
}

void PlanBroadcaster::repeat_requests() {
  for (const auto& [node, broadcast] : broadcasts_) {
    if (broadcast.document.empty()) request_document_(node);
  }
}

void PlanBroadcaster::stop_broadcasts() {
  for (const auto& [node, broadcast] : broadcasts_) link_.set_beacon_payload(node, {});
  broadcasts_.clear();
}

// The random start lets short passes add up to the whole document.
void PlanBroadcaster::start_broadcast(NodeId node, std::uint64_t version, const Buffer& document) {
  const auto item = broadcasts_.find(node);
  if (item == broadcasts_.end()) return;
  const ByteView bytes = document.get_view();
  const auto chunk_count = static_cast<std::uint32_t>((bytes.size() + kChunkBytes - 1) / kChunkBytes);
  item->second.document = document;
  item->second.chunk = {version, boost::endian::load_big_u64(compute_sha256(bytes).data()), chunk_count,
                        context_.random.draw_value<std::uint32_t>() % chunk_count};
  send_next_chunk(node);
}

void PlanBroadcaster::send_next_chunk(NodeId node) {
  Broadcast& broadcast = broadcasts_.at(node);
  PlanChunk& chunk = broadcast.chunk;
  chunk.index = (chunk.index + 1) % chunk.chunk_count;
  const ByteView rest = broadcast.document.get_view().subspan(chunk.index * kChunkBytes);
  chunk.data.assign(rest.begin(), rest.begin() + std::min(rest.size(), kChunkBytes));
  link_.set_beacon_payload(node, encode_message(chunk));
  broadcast.timer.arm_after(broadcast.chunk_interval);
}

std::optional<Bytes> PlanAssembler::add_chunk(NodeId sender, const PlanChunk& chunk,
                                              std::uint64_t lowest_version) {
  if (chunk.chunk_count > kMaximumChunkCount || chunk.index >= chunk.chunk_count ||
      chunk.data.size() > kChunkBytes) {
    throw Error(ErrorCode::kMalformedData, "plan chunk index={} of chunk_count={} with {} bytes is invalid",
                chunk.index, chunk.chunk_count, chunk.data.size());
  }
  if (chunk.version < lowest_version) {
    assemblies_.erase(sender);
    return std::nullopt;
  }
  Assembly& assembly = assemblies_[sender];
  if (assembly.document_id != chunk.document_id) assembly = {chunk.document_id};
  assembly.chunks.try_emplace(chunk.index, chunk.data);
  if (assembly.chunks.size() < chunk.chunk_count) return std::nullopt;
  Bytes document;
  for (const auto& [index, data] : assembly.chunks) document.insert(document.end(), data.begin(), data.end());
  assemblies_.erase(sender);
  return document;
}

}  // namespace obt
