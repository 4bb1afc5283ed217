// Real engines in permanent contact, and one node that has valid keys but sends whatever a test tells it to.
#pragma once

#include "archive/recovery/archive_identity.h"
#include "base/security/node_key_ring.h"
#include "base/simulation/simulated_event_loop.h"
#include "base/simulation/simulated_file_system.h"
#include "format/content/containers/input_stream.h"
#include "roles/common/messages.h"
#include "roles/common/pull/messages.h"
#include "roles/node/engine.h"
#include "transport/link/threads/single_loop_threads.h"

namespace obt {

class HostileFleet : private LinkClient {
 public:
  static constexpr NodeId kSatellite = 1;
  static constexpr NodeId kOtherSatellite = 2;
  static constexpr NodeId kStation = 3;
  static constexpr NodeId kOtherStation = 4;
  static constexpr NodeId kGateway = 5;
  static constexpr NodeId kOtherGateway = 6;

  // kStation is in contact with both satellites.
  explicit HostileFleet(NodeId hostile_node) : hostile_node_(hostile_node) {
    cluster_.archive.store = "/store";
    SeededRandom identity_random(1);
    cluster_.archive.id = format_archive(cluster_.archive, disk_, identity_random);
    cluster_.ground_protocol = LinkProtocol::kCompact;
    for (NodeId id = kSatellite; id <= kOtherGateway; ++id) {
      const std::string name = fmt::format("node-{}", id);
      cluster_.nodes.push_back(
          {.name = name, .id = id, .role = static_cast<Role>((id - 1) / 2), .data_directory = "/" + name});
    }
    const BitRate rate = BitRate::from_mbps(20);
    plan_ = std::make_shared<ContactPlan>(
        0, std::vector<Contact>{
               {kSatellite, kStation, kSimulationEpoch, kSimulationEpoch + 1h, rate, rate},
               {kOtherSatellite, kStation, kSimulationEpoch, kSimulationEpoch + 1h, rate, rate}});
    for (const NodeConfig& config : cluster_.nodes) {
      Node& node = nodes_.try_emplace(config.id, *this, config.id).first->second;
      if (config.id == hostile_node) {
        hostile_link_ = create_link_layer({cluster_, config.id, node.random.draw_value<BootId>(), node.keys,
                                           node.loop, node.random, node.link_threads, hostile_problems_},
                                          *this);
        hostile_link_->set_plan(plan_);
        continue;
      }
      start_engine(node);
    }
    for (NodeId peer = kStation; hostile_node >= kStation && peer <= kOtherGateway; ++peer) {
      if (peer != hostile_node) hostile_link_->request_contact(peer, MonotonicTime::max());
    }
    run_for(300ms);
  }
  ~HostileFleet() override {
    for (auto& [id, node] : nodes_) node.loop.stop();
  }

  void run_for(Duration duration) { scheduler_.run_for(duration); }
  Engine& get_engine(NodeId node) { return *nodes_.at(node).engine; }
  const KeyRing& get_hostile_keys() { return nodes_.at(hostile_node_).keys; }

  // Returns before the new engine has run any callback.
  void restart_engine(NodeId id) {
    nodes_.at(id).loop.stop();
    nodes_.erase(id);
    start_engine(nodes_.try_emplace(id, *this, id).first->second);
  }

  TransferStatus push_file(const Bytes& content) {
    Engine& engine = get_engine(kSatellite);
    TransferStatus result;
    engine.begin_push({.stream = "stream", .name = "file", .size_bytes = content.size()},
                      [&](const PushStart& start) {
                        const auto& writer = std::get<std::shared_ptr<PushWriter>>(start);
                        writer->write_file(create_memory_source(content));
                        engine.commit_push(writer, [&](const TransferStatus& status) { result = status; });
                      });
    run_for(100ms);
    return result;
  }

  TransferStatus pull_object() {
    TransferStatus result;
    get_engine(kSatellite)
        .submit_pull(
            kSatellite, {.stream = "stream", .name = "object"},
            [&](const TransferStatus& status) { result = status; }, nullptr);
    run_for(100ms);
    return result;
  }

  // Returns false if the hostile node is not in contact with `peer`.
  bool send_message(NodeId peer, Bytes message) {
    const bool is_open = open_peers_.contains(peer);
    if (is_open) hostile_link_->send_control_message(peer, std::move(message), 0s);
    return is_open;
  }
  bool send_bundle(NodeId peer, EncodedBundle bundle) {
    if (!open_peers_.contains(peer)) return false;
    bundles_.emplace(peer, std::move(bundle));
    hostile_link_->notify_bundle_ready(peer);
    return true;
  }

  std::vector<Buffer> received_bundles;
  std::vector<Bytes> received_messages;

 private:
  struct Node final : DatagramSocket {
    Node(HostileFleet& owner, NodeId node_id)
        : fleet(owner),
          id(node_id),
          loop(owner.scheduler_, id),
          random(id),
          keys(create_seeded_key_set(id, 1)),
          link_threads({owner.cluster_, loop, *this}, id, loop) {}

    void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override {
      if (std::min(id, peer) <= kOtherSatellite && std::max(id, peer) != kStation) return;
      fleet.scheduler_.schedule_after(5ms, [&fleet = fleet, id = id, peer, datagram_size,
                                            bytes = Bytes(batch.begin(), batch.end())]() mutable {
        fleet.nodes_.at(peer).link_threads.handle_datagrams(id, bytes, datagram_size);
      });
    }

    HostileFleet& fleet;
    NodeId id;
    SimulatedEventLoop loop;
    SeededRandom random;
    NodeKeyRing keys;
    SingleLoopThreads link_threads;
    std::unique_ptr<Archive> archive;
    std::unique_ptr<Engine> engine;
  };

  void start_engine(Node& node) {
    const NodeConfig& config = cluster_.get_node(node.id);
    if (config.role == Role::kArchive)
      node.archive = open_archive(cluster_.archive, config.name, disk_, node.random);
    node.engine = create_engine({cluster_, node.id, plan_, node.keys, node.loop, node.random,
                                 node.link_threads, disk_, node.archive.get(), nullptr, false});
  }

  void handle_contact_state(NodeId peer, ContactState state) override {
    open_peers_.erase(peer);
    if (state == ContactState::kOpen) open_peers_.insert(peer);
  }
  std::optional<OutboundBundle> take_bundle(NodeId peer) override {
    auto bundle = bundles_.extract(peer);
    if (!bundle) return std::nullopt;
    return OutboundBundle{std::move(bundle.mapped()), ++last_token_};
  }
  void handle_bundle(NodeId, const Buffer& bundle) override {
    received_bundles.push_back(Buffer::copy_from(bundle.get_view()));
  }
  void handle_bundle_outcome(NodeId, std::uint64_t, BundleOutcome) override {}
  void handle_blind_loss(NodeId, std::uint64_t) override {}
  void handle_partial_delivery(NodeId, std::uint64_t, const IntervalSet&) override {}
  void handle_partial_bundle(NodeId, const PartialBundle&) override {}
  void handle_control_message(NodeId, ByteView message) override {
    received_messages.emplace_back(message.begin(), message.end());
  }
  void handle_beacon_payload(NodeId, ByteView) override {}

  NodeId hostile_node_;
  ClusterConfig cluster_;
  std::shared_ptr<const ContactPlan> plan_;
  VirtualScheduler scheduler_;
  SimulatedFileSystem disk_{1};
  std::map<NodeId, Node> nodes_;
  ProblemRegistry hostile_problems_;
  std::unique_ptr<LinkLayer> hostile_link_;
  std::set<NodeId> open_peers_;
  std::multimap<NodeId, EncodedBundle> bundles_;
  std::uint64_t last_token_ = 0;
};

}  // namespace obt
