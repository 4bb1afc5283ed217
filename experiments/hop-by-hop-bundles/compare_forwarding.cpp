// Compares two ways to cross relays, with the production link layer in virtual time:
//   datagrams: relays forward the source's own datagrams (src/transport/link/relay/).
//   bundles:   each hop is a complete contact that repairs its own loss, and relays route whole bundles.
#include <fmt/format.h>

#include <ctime>
#include <deque>

#include "base/security/node_key_ring.h"
#include "base/simulation/channel.h"
#include "base/simulation/seeded_random.h"
#include "base/simulation/simulated_event_loop.h"
#include "transport/link/link_layer.h"
#include "transport/link/threads/single_loop_threads.h"

namespace obt {
namespace {

constexpr NodeId kStation = 1;
constexpr NodeId kHolder = 2;
constexpr Duration kPassStart = 2s;
constexpr Duration kPassDuration = 20s;
constexpr Duration kKillTime = 10s;
constexpr double kDownlinkMbps = 100;
constexpr double kDownlinkLoss = 0.05;
constexpr std::size_t kSegmentBytes = 16 * kKibibyte;

enum class Design { kDatagrams, kBundles };

struct Case {
  std::string name;
  int hop_count = 6;
  double crosslink_mbps = 200;
  double crosslink_loss = 0;
  int source_count = 1;  // The farthest nodes. With several, each has an equal part of the pass's capacity.
  int detour_hop_count = 0;  // Of a second route, which is used once the middle relay of the first is killed.
  Duration window = 400ms;   // Bundles only: the data of one source that a relay may hold.
};

// The first bytes of each bundle, and the whole of a control message.
struct Label {
  NodeId source = kNoNode;
  std::uint32_t payload_bytes = 0;  // In a control message: credit, or 0 for a broken route.
};

struct Network;

struct Node final : LinkClient, DatagramSocket {
  Node(Network& network, NodeId id);

  void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override;
  void handle_contact_state(NodeId peer, ContactState state) override;
  std::optional<OutboundBundle> take_bundle(NodeId peer) override;
  void handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) override;
  void handle_bundle(NodeId peer, const Buffer& bundle) override;
  void handle_control_message(NodeId peer, ByteView message) override;
  void handle_pass_grants(const PassGrants& grants) override;
  void handle_partial_delivery(NodeId, std::uint64_t, const IntervalSet&) override {}
  void handle_blind_loss(NodeId, std::uint64_t) override {}
  void handle_partial_bundle(NodeId, const PartialBundle&) override {}
  void handle_beacon_payload(NodeId, ByteView) override {}

  OutboundBundle create_bundle(NodeId peer);
  void send_label(NodeId peer, Label label);
  void handle_broken_route();

  Network& network;
  NodeId id;
  SimulatedEventLoop loop;
  SingleLoopThreads threads;
  NodeKeyRing keys;
  ProblemRegistry problems;
  std::unique_ptr<LinkLayer> link;
  std::uint64_t backlog_bytes = 0;
  std::uint64_t last_token = 0;
  bool is_granted = false;

  // Bundles only. Maps are by source, and the lowest id has the oldest file.
  NodeId next_hop = kNoNode;
  NodeId detour_hop = kNoNode;
  std::map<NodeId, NodeId> previous_hops;
  std::map<NodeId, std::deque<Buffer>> queues;
  std::map<NodeId, std::int64_t> uncredited_bytes;         // Held by the next hop, or on their way to it.
  std::map<std::uint64_t, std::size_t> outstanding_bytes;  // By token.
  std::int64_t held_bytes = 0;
};

struct Network {
  Network(const Case& test_case, Design test_design, std::uint64_t seed);
  void add_route(int hop_count, NodeId source);
  void connect_nodes(NodeId upstream, NodeId downstream);

  const Case& settings;
  Design design;
  VirtualScheduler scheduler;
  SeededRandom random;
  ClusterConfig cluster;
  std::vector<Contact> contacts;
  std::vector<Crosslink> crosslinks;
  std::map<std::pair<NodeId, NodeId>, Channel> channels;
  std::multimap<NodeId, NodeId> next_hops;
  std::map<NodeId, Node> nodes;

  std::uint64_t delivered_bytes = 0;
  std::map<NodeId, Duration> last_arrival_times;
  std::optional<Duration> first_arrival_time;
  Duration last_arrival_time{};
  Duration longest_gap{};
  std::int64_t peak_held_bytes = 0;
};

Node::Node(Network& owner, NodeId node_id)
    : network(owner),
      id(node_id),
      loop(owner.scheduler),
      threads({owner.cluster, loop, *this}, id, loop),
      keys(create_seeded_key_set(id)),
      link(create_link_layer(
          {owner.cluster, id, owner.random.draw_value<BootId>(), keys, loop, owner.random, threads, problems},
          *this)) {}

void Node::send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) {
  const auto channel = network.channels.find({id, peer});
  if (channel == network.channels.end()) return;
  for (std::size_t offset = 0; offset < batch.size(); offset += datagram_size) {
    const ByteView bytes = batch.subspan(offset, std::min(datagram_size, batch.size() - offset));
    const auto time = channel->second.transmit_datagram(network.scheduler.get_elapsed_time(), bytes.size());
    if (!time) continue;
    network.scheduler.schedule_at(*time,
                                  [&nodes = network.nodes, peer, copy = Bytes(bytes.begin(), bytes.end())] {
                                    if (nodes.contains(peer))
                                      nodes.at(peer).threads.handle_datagrams(0, copy, copy.size());
                                  });
  }
}

OutboundBundle Node::create_bundle(NodeId peer) {
  static const Buffer content = Buffer::copy_from(Bytes(2 * kMebibyte));
  const std::uint64_t preferred_bytes =
      link->get_status(peer).preferred_fragment_bytes / kSegmentBytes * kSegmentBytes;
  const Label label{
      id, static_cast<std::uint32_t>(std::min(backlog_bytes, std::max(kSegmentBytes, preferred_bytes)))};
  Bytes head(150 +
             label.payload_bytes / kSegmentBytes * 32);  // The size of a fragment's blocks and hash states.
  std::memcpy(head.data(), &label, sizeof label);
  backlog_bytes -= label.payload_bytes;
  // The engine reads 150 ms ahead, and withdraws its bid when that covers the backlog.
  if (backlog_bytes < compute_capacity_bytes(link->get_status(peer).send_rate, 150ms))
    link->set_pass_demand({.has_transfers = true});
  return {{.head = head, .payload = content.get_slice(0, label.payload_bytes)}, ++last_token};
}

void Node::handle_pass_grants(const PassGrants& grants) {
  is_granted |= grants.contains(kStation) && grants.at(kStation).has_downlink && id != kHolder;
  link->notify_bundle_ready(kStation);
}

// The prototype of hop-by-hop routing starts here.

void Node::send_label(NodeId peer, Label label) {
  Bytes message(sizeof label);
  std::memcpy(message.data(), &label, sizeof label);
  if (link->get_status(peer).state == ContactState::kOpen) link->send_control_message(peer, message, 0s);
}

void Node::handle_broken_route() {
  for (const auto& [source, peer] : previous_hops) send_label(peer, {source, 0});
  if (detour_hop == kNoNode) return;
  next_hop = std::exchange(detour_hop, kNoNode);
  uncredited_bytes.clear();
  link->notify_bundle_ready(next_hop);
}

void Node::handle_contact_state(NodeId peer, ContactState state) {
  if (network.design == Design::kBundles && peer == next_hop && state == ContactState::kClosed)
    handle_broken_route();
}

std::optional<OutboundBundle> Node::take_bundle(NodeId peer) {
  if (network.design == Design::kDatagrams) {
    if (peer != kStation || !is_granted || backlog_bytes == 0) return std::nullopt;
    return create_bundle(peer);
  }
  // No data enters the relays before a route to the pass could be known, as in the other design.
  const Duration route_time = kPassStart + 60ms + 12ms * (id - kHolder);
  if (peer != next_hop || network.scheduler.get_elapsed_time() < route_time) return std::nullopt;
  const std::int64_t window_bytes =
      compute_capacity_bytes(BitRate::from_mbps(kDownlinkMbps), network.settings.window);
  if (backlog_bytes > 0) queues.try_emplace(id);
  for (auto& [source, queue] : queues) {
    if ((source == id ? backlog_bytes == 0 : queue.empty()) || uncredited_bytes[source] >= window_bytes)
      continue;
    OutboundBundle bundle =
        source == id ? create_bundle(peer) : OutboundBundle{{.payload = queue.front()}, ++last_token};
    const auto size_bytes = static_cast<std::uint32_t>(bundle.bundle.size());
    if (peer != kStation) uncredited_bytes[source] += size_bytes;
    if (source == id) return bundle;
    queue.pop_front();
    outstanding_bytes[last_token] = size_bytes;
    send_label(previous_hops.at(source), {source, size_bytes});
    return bundle;
  }
  return std::nullopt;
}

void Node::handle_bundle_outcome(NodeId, std::uint64_t token, BundleOutcome) {
  if (const auto entry = outstanding_bytes.extract(token)) held_bytes -= entry.mapped();
}

void Node::handle_control_message(NodeId, ByteView message) {
  Label label;
  std::memcpy(&label, message.data(), sizeof label);
  if (label.payload_bytes == 0) return handle_broken_route();
  uncredited_bytes[label.source] -= label.payload_bytes;
  link->notify_bundle_ready(next_hop);
}

void Node::handle_bundle(NodeId peer, const Buffer& bundle) {
  Label label;
  std::memcpy(&label, bundle.data(), sizeof label);
  if (id != kStation) {
    previous_hops[label.source] = peer;
    queues[label.source].push_back(bundle);
    network.peak_held_bytes = std::max(network.peak_held_bytes, held_bytes += bundle.size());
    return link->notify_bundle_ready(next_hop);
  }
  // The prototype ends here.
  const Duration now = network.scheduler.get_elapsed_time();
  if (now > kKillTime) network.longest_gap = std::max(network.longest_gap, now - network.last_arrival_time);
  network.first_arrival_time = network.first_arrival_time.value_or(now);
  network.last_arrival_time = network.last_arrival_times[label.source] = now;
  network.delivered_bytes += label.payload_bytes;
}

void Network::connect_nodes(NodeId upstream, NodeId downstream) {
  const BitRate rate = BitRate::from_mbps(settings.crosslink_mbps);
  const ChannelWindow window{.rate = rate, .loss_fraction = settings.crosslink_loss, .delay = 12ms};
  for (const auto& pair : {std::pair(upstream, downstream), std::pair(downstream, upstream)})
    channels.try_emplace(pair, std::vector{window}, kDefaultMtu, random.draw_bits());
  next_hops.emplace(upstream, downstream);
  if (design == Design::kDatagrams)
    return crosslinks.push_back({upstream, downstream, kSimulationEpoch, kSimulationEpoch + 1h, rate});
  if (cluster.get_node(upstream).role == Role::kStation) std::swap(upstream, downstream);
  contacts.push_back({upstream, downstream, kSimulationEpoch, kSimulationEpoch + 1h, rate, rate});
}

// A contact needs an orbital node and a station, so the relays of bundles alternate between these roles.
void Network::add_route(int hop_count, NodeId source) {
  for (NodeId hop = 1, previous = kHolder; std::cmp_less_equal(hop, hop_count); ++hop) {
    NodeId node = source;
    if (source == kNoNode || std::cmp_less(hop, hop_count)) {
      node = cluster.nodes.size() + 1;
      cluster.nodes.push_back({std::to_string(node), node,
                               design == Design::kBundles && hop % 2 == 1 ? Role::kStation : Role::kOrbital});
    }
    connect_nodes(node, std::exchange(previous, node));
  }
}

Network::Network(const Case& test_case, Design test_design, std::uint64_t seed)
    : settings(test_case), design(test_design), random(seed) {
  cluster.nodes = {{"station", kStation, Role::kStation}, {"holder", kHolder, Role::kOrbital}};
  cluster.ground_protocol = LinkProtocol::kCompact;
  if (design == Design::kDatagrams) cluster.crosslink_plan = "crosslinks.csv";
  const BitRate downlink = BitRate::from_mbps(kDownlinkMbps);
  const BitRate uplink = BitRate::from_mbps(10);
  contacts.push_back({kHolder, kStation, kSimulationEpoch + kPassStart,
                      kSimulationEpoch + kPassStart + kPassDuration, downlink, uplink});
  for (const auto& [pair, rate] :
       {std::pair(std::pair(kHolder, kStation), downlink), {{kStation, kHolder}, uplink}})
    channels.try_emplace(
        pair, std::vector{ChannelWindow{kPassStart, kPassStart + kPassDuration, rate, kDownlinkLoss, 30ms}},
        kDefaultMtu, random.draw_bits());
  next_hops.emplace(kHolder, kStation);
  add_route(settings.hop_count, kNoNode);
  add_route(settings.detour_hop_count, kHolder + settings.hop_count);
  const auto plan = std::make_shared<ContactPlan>(0, contacts);
  for (const NodeConfig& config : cluster.nodes) {
    Node& node = nodes.try_emplace(config.id, *this, config.id).first->second;
    node.link->set_plan(plan);
    node.link->set_crosslink_plan(crosslinks);
  }
  for (const auto& [node, next_hop] : next_hops)
    (nodes.at(node).next_hop == kNoNode ? nodes.at(node).next_hop : nodes.at(node).detour_hop) = next_hop;
}

void measure_case(const Case& settings, Design design, std::uint64_t seed) {
  const std::clock_t start_clock = std::clock();
  Network network(settings, design, seed);
  const double capacity_bytes =
      std::min(kDownlinkMbps * (1 - kDownlinkLoss), settings.crosslink_mbps * (1 - settings.crosslink_loss)) *
      1e6 / 8 * to_seconds(kPassDuration);
  for (int index = 0; index < settings.source_count; ++index) {
    Node& source = network.nodes.at(kHolder + settings.hop_count - settings.source_count + 1 + index);
    source.backlog_bytes =
        index + 1 < settings.source_count ? capacity_bytes / settings.source_count : 2 * capacity_bytes;
    source.link->set_pass_demand({.downlink = PassBid{.submission_time = kSimulationEpoch + 1ms * index}});
  }
  while (network.scheduler.get_elapsed_time() < kPassStart + kPassDuration + 100ms) {
    network.scheduler.run_for(10ms);
    for (auto& [id, node] : network.nodes) {
      if (design == Design::kBundles && network.scheduler.get_elapsed_time() < kPassStart + 1s)
        node.link->notify_bundle_ready(node.next_hop);
    }
    if (settings.detour_hop_count > 0 && network.scheduler.get_elapsed_time() == kKillTime) {
      network.nodes.at(kHolder + settings.hop_count / 2).loop.stop();
      network.nodes.erase(kHolder + settings.hop_count / 2);
    }
  }
  Duration total_completion_time{};
  for (const auto& [source, time] : network.last_arrival_times) total_completion_time += time - kPassStart;
  fmt::print(
      "{:<28} {:<9} efficiency={:.3f} first_bundle_ms={:<5} longest_gap_ms={:<5} mean_completion_s={:<5.1f} "
      "relay_mb={:<5.1f} cpu_s_per_gb={:.0f}\n",
      settings.name, design == Design::kDatagrams ? "datagrams" : "bundles",
      network.delivered_bytes / capacity_bytes,
      (network.first_arrival_time.value_or(kPassStart) - kPassStart) / 1ms, network.longest_gap / 1ms,
      to_seconds(total_completion_time) / settings.source_count, network.peak_held_bytes / 1e6,
      1e9 * (std::clock() - start_clock) / CLOCKS_PER_SEC / (network.delivered_bytes + 1));
  std::fflush(stdout);
  for (auto& [id, node] : network.nodes) node.loop.stop();
}

std::vector<Case> list_cases() {
  std::vector<Case> cases;
  for (const int mbps : {200, 50}) {
    for (const double loss : {0.0, 0.005, 0.05}) {
      for (const int hop_count : {1, 6, 24})
        cases.push_back(
            {fmt::format("{} Mbit/s {}% {} hops", mbps, 100 * loss, hop_count), hop_count, 1.0 * mbps, loss});
    }
  }
  for (const Duration window : {100ms, 200ms, 800ms})
    cases.push_back(
        {.name = fmt::format("window {} ms", window / 1ms), .crosslink_loss = 0.005, .window = window});
  cases.push_back({.name = "five sources", .crosslink_loss = 0.005, .source_count = 5});
  cases.push_back({.name = "relay killed", .hop_count = 4, .crosslink_loss = 0.005, .detour_hop_count = 8});
  return cases;
}

}  // namespace
}  // namespace obt

// Arguments: the seed, and optionally a part of the names of the cases to run.
int main(int argument_count, char** arguments) {
  for (const obt::Case& settings : obt::list_cases()) {
    if (argument_count > 2 && settings.name.find(arguments[2]) == std::string::npos) continue;
    for (const auto design : {obt::Design::kDatagrams, obt::Design::kBundles})
      obt::measure_case(settings, design, argument_count > 1 ? std::stoull(arguments[1]) : 1);
  }
}
