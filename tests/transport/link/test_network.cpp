#include "transport/link/test_network.h"

#include <cstring>

namespace obt {
namespace {

constexpr std::size_t kContentOffsetCount = 65521;
constexpr std::size_t kSegmentBytes = 16 * kKibibyte;

// A valid document bundle. An extension block holds the token and pads the overhead to a fragment's.
EncodedBundle create_bundle(const BundleAddress& address, std::uint64_t token, std::size_t payload_bytes) {
  static const Buffer content =
      Buffer::copy_from(SeededRandom(0).draw_bytes(kMaximumBundleBytes + kContentOffsetCount));
  Bytes padding(32);
  std::memcpy(padding.data(), &token, sizeof token);
  Bundle bundle{.primary = decode_bundle(encode_document_bundle(address, {}).to_buffer()).primary,
                .extensions = {{.type = 250, .number = 2, .data = padding}},
                .payload_crc_type = CrcType::kNone,
                .payload = content.get_slice(token % kContentOffsetCount, payload_bytes)};
  const std::size_t inner_state_bytes =
      (std::max<std::size_t>(payload_bytes, 1) - 1) / kSegmentBytes * sizeof(HashState);
  padding.resize(padding.size() + RecordingClient::kBundleOverheadBytes + inner_state_bytes + payload_bytes -
                 encode_bundle(bundle).size());
  bundle.extensions[0].data = padding;
  return encode_bundle(bundle);
}

std::uint64_t read_token(const Bundle& bundle) {
  std::uint64_t token = 0;
  std::memcpy(&token, bundle.extensions.at(0).data.data(), sizeof token);
  return token;
}

}  // namespace

void TestKeyRing::set_key_versions(std::vector<std::uint8_t> versions) {
  versions_ = std::move(versions);
  ++generation_;
}

std::vector<PairKey> TestKeyRing::get_pair_keys(NodeId peer) const {
  std::vector<PairKey> keys(versions_.size());
  std::ranges::transform(versions_, keys.begin(), [&](std::uint8_t version) {
    return PairKey{version, static_cast<std::uint8_t>(std::min(self_, peer)),
                   static_cast<std::uint8_t>(std::max(self_, peer))};
  });
  return keys;
}

void RecordingClient::handle_contact_state(NodeId peer, ContactState state) {
  PeerRecord& record = peers[peer];
  OBT_CHECK(state != ContactState::kClosed || record.outcomes.size() == record.taken_bundle_count);
  record.states.push_back(state);
}

std::optional<OutboundBundle> RecordingClient::take_bundle(NodeId peer) {
  PeerRecord& record = peers[peer];
  const LinkStatus status = link->get_status(peer);
  OBT_CHECK(status.state != ContactState::kClosed);
  record.is_exhausted = record.pending_bundle_count == 0;
  if (record.is_exhausted) return std::nullopt;
  --record.pending_bundle_count;
  const std::size_t size =
      record.draw_payload_size
          ? record.draw_payload_size()
          : std::max(kSegmentBytes, status.preferred_fragment_bytes / kSegmentBytes * kSegmentBytes);
  const std::uint64_t token = record.taken_bundle_count++;
  return OutboundBundle{create_bundle({self, peer}, token, size), token};
}

void RecordingClient::handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) {
  OBT_CHECK(peers[peer].outcomes.emplace(token, outcome).second);
}

void RecordingClient::handle_partial_delivery(NodeId peer, std::uint64_t token, const IntervalSet& ranges) {
  OBT_CHECK(!peers[peer].outcomes.contains(token) &&
            peers[peer].partial_deliveries.emplace(token, ranges).second);
}

void RecordingClient::handle_blind_loss(NodeId peer, std::uint64_t end_token) {
  OBT_CHECK(link->get_status(peer).state == ContactState::kBlind);
  peers[peer].blind_loss_end_token = end_token;
}

void RecordingClient::handle_bundle(NodeId peer, const Buffer& bundle) {
  if (!verifies_bundles) return;
  const Bundle decoded = decode_bundle(bundle);
  const std::uint64_t token = read_token(decoded);
  const EncodedBundle expected = create_bundle({peer, self}, token, decoded.payload.size());
  OBT_CHECK(std::memcmp(expected.head.data(), bundle.data(), expected.head.size()) == 0);
  OBT_CHECK(std::memcmp(expected.payload.data(), bundle.data() + expected.head.size(),
                        expected.payload.size()) == 0);
  OBT_CHECK(std::ranges::equal(expected.tail, bundle.get_view().last(expected.tail.size())));
  peers[peer].received_tokens.insert(token);
  peers[peer].received_payload_bytes += expected.payload.size();
}

void RecordingClient::handle_partial_bundle(NodeId peer, const PartialBundle& bundle) {
  if (!verifies_bundles) return;
  BundleHead head;
  try {
    head = decode_bundle_head(bundle.bytes.get_view().first(bundle.received_ranges.front().end));
  } catch (const Error&) {
    return;  // The head has a gap.
  }
  const std::uint64_t token = read_token(head.bundle);
  const Buffer expected = create_bundle({peer, self}, token, head.payload_range.size()).to_buffer();
  const IntervalSet ranges = bundle.received_ranges & Range{0, expected.size()};
  for (const Range range : ranges)
    OBT_CHECK(std::memcmp(expected.data() + range.begin, bundle.bytes.data() + range.begin, range.size()) ==
              0);
  PeerRecord& record = peers[peer];
  record.partial_bundles[token] = ranges;
  record.received_payload_bytes +=
      find_complete_segments(ranges, head.payload_range.begin, {0, head.payload_range.size()}, kSegmentBytes)
          .count_bytes();
}

void RecordingClient::handle_control_message(NodeId peer, ByteView message) {
  OBT_CHECK(link->get_status(peer).state == ContactState::kOpen);
  peers[peer].control_messages.emplace_back(message.begin(), message.end());
}

void RecordingClient::handle_beacon_payload(NodeId peer, ByteView payload) {
  peers[peer].beacon_payloads.emplace_back(payload.begin(), payload.end());
}

TestNetwork::TestNetwork(LinkProtocol protocol, std::uint64_t seed) : random_(seed) {
  cluster.protocol = protocol;
  cluster.ground_protocol = protocol;
  cluster.nodes = {{"sat", kOrbital, Role::kOrbital},
                   {"gs-1", kStation, Role::kStation},
                   {"gs-2", kSecondStation, Role::kStation},
                   {"archive", kArchive, Role::kArchive}};
  for (const NodeConfig& node : cluster.nodes) start_node(node.id);
}

void TestNetwork::start_node(NodeId id) {
  stop_node(id);
  Node& node = nodes_.try_emplace(id, *this, id).first->second;
  node.client.self = id;
  node.client.link = create_link_layer({cluster, id, random_.draw_value<BootId>(), node.keys,
                                        node.engine_loop, random_, node.link_threads, node.problems},
                                       node.client);
  node.client.link->set_plan(plan_);
}

void TestNetwork::set_plan(const std::vector<TestPass>& passes) {
  std::vector<Contact> contacts(passes.size());
  std::ranges::transform(passes, contacts.begin(), [](const TestPass& pass) {
    return Contact{kOrbital,
                   kStation,
                   kSimulationEpoch + pass.start,
                   kSimulationEpoch + pass.end,
                   BitRate::from_mbps(pass.downlink_mbps),
                   BitRate::from_mbps(pass.uplink_mbps)};
  });
  plan_ = std::make_shared<ContactPlan>(0, std::move(contacts));
  for (auto& [id, node] : nodes_) node.client.link->set_plan(plan_);
}

void TestNetwork::set_passes(const std::vector<TestPass>& passes, std::size_t mtu) {
  passes_ = passes;
  const auto create_channel = [&](double TestPass::*mbps, RateLimiter TestPass::*limiter) {
    std::vector<ChannelWindow> windows(passes.size());
    std::ranges::transform(passes, windows.begin(), [&](const TestPass& pass) {
      return ChannelWindow{pass.start,         pass.end,           BitRate::from_mbps(pass.*mbps),
                           pass.loss_fraction, pass.delay,         pass.burst_packets,
                           pass.*limiter,      pass.bit_error_rate};
    });
    return std::make_shared<Channel>(windows, mtu, random_.draw_bits(), header_bytes);
  };
  channels[{kOrbital, kStation}] = create_channel(&TestPass::downlink_mbps, &TestPass::downlink_limiter);
  channels[{kStation, kOrbital}] = create_channel(&TestPass::uplink_mbps, &TestPass::uplink_limiter);
}

void TestNetwork::connect_nodes(NodeId first, NodeId second, const ChannelWindow& window, std::size_t mtu) {
  channels[{first, second}] = std::make_shared<Channel>(std::vector{window}, mtu, random_.draw_bits());
  channels[{second, first}] = std::make_shared<Channel>(std::vector{window}, mtu, random_.draw_bits());
}

void TestNetwork::offer_bundles(NodeId from, NodeId to, std::uint64_t bundle_count) {
  get_record(from, to).pending_bundle_count += bundle_count;
  get_link(from).notify_bundle_ready(to);
}

TestNetwork::Node::Node(TestNetwork& network, NodeId id)
    : network(network),
      id(id),
      loop(network.scheduler),
      engine_loop(network.scheduler),
      link_threads(
          {network.cluster_overrides.contains(id) ? network.cluster_overrides.at(id) : network.cluster, loop,
           *this},
          id, engine_loop),
      keys(id) {}

void TestNetwork::Node::send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) {
  OBT_CHECK(batch.size() <= std::min(kMaximumBatchBytes, datagram_size * kMaximumBatchDatagrams));
  const auto channel = network.channels.find({id, peer});
  for (std::size_t offset = 0; offset < batch.size(); offset += datagram_size) {
    const ByteView bytes = batch.subspan(offset, std::min(datagram_size, batch.size() - offset));
    CapturedDatagram datagram{id, peer, Bytes(bytes.begin(), bytes.end())};
    if ((network.filter_datagram && !network.filter_datagram(datagram)) || channel == network.channels.end())
      continue;
    std::optional<Duration> arrival_time =
        channel->second->transmit_datagram(network.scheduler.get_elapsed_time(), bytes.size());
    if (!arrival_time) continue;
    if (network.delay_datagram) arrival_time = network.delay_datagram(id, *arrival_time);
    network.scheduler.schedule_at(*arrival_time,
                                  [target = &network, datagram = std::move(datagram)]() mutable {
                                    target->deliver_datagram(std::move(datagram));
                                  });
  }
}

void TestNetwork::deliver_datagram(CapturedDatagram datagram) {
  const auto entry = nodes_.find(datagram.to);
  if (entry == nodes_.end()) return;
  Node& node = entry->second;
  node.loop.schedule_callback(node.loop.get_time(), [&node, time = node.loop.get_time(),
                                                     bytes = std::move(datagram.bytes)]() mutable {
    node.arrival_time = time;
    const SharedDecryptor decryptor = node.network.uses_batch_ciphers ? node.decryptor : nullptr;
    if (!decryptor || !decryptor->decrypt_batch(bytes, bytes.size()))
      return node.link_threads.handle_datagrams(0, bytes, bytes.size());
    ++node.network.batch_decryption_count;
    decryptor->handle_plaintext(bytes, bytes.size());
  });
}

double TestNetwork::compute_efficiency(NodeId from, NodeId to) {
  double capacity_bytes = 0;
  for (const TestPass& pass : passes_) {
    const BitRate rate = BitRate::from_mbps(from == kOrbital ? pass.downlink_mbps : pass.uplink_mbps);
    capacity_bytes += compute_capacity_bytes(rate, pass.end - pass.start) * (1 - pass.loss_fraction);
  }
  return get_record(to, from).received_payload_bytes / capacity_bytes;
}

}  // namespace obt
