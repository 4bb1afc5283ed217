// Link layers with a recording client each, joined by modelled channels in virtual time.
#pragma once

#include <map>
#include <set>

#include "base/simulation/channel.h"
#include "base/simulation/simulated_event_loop.h"
#include "transport/link/link_layer.h"
#include "transport/link/threads/single_loop_threads.h"

namespace obt {

inline constexpr NodeId kOrbital = 1;
inline constexpr NodeId kStation = 2;
inline constexpr NodeId kSecondStation = 3;
inline constexpr NodeId kArchive = 4;

class TestKeyRing final : public KeyRing {
 public:
  explicit TestKeyRing(NodeId self) : self_(self) {}

  void set_key_versions(std::vector<std::uint8_t> versions);
  std::vector<PairKey> get_pair_keys(NodeId peer) const override;
  std::uint64_t get_generation() const override { return generation_; }
  Signature sign_message(ByteView) const override { return {}; }
  bool verify_signature(NodeId, ByteView, const Signature&) const override { return false; }

 private:
  NodeId self_;
  std::vector<std::uint8_t> versions_{1};
  std::uint64_t generation_ = 0;
};

// What one node offers to a peer, and what it has observed of that peer.
struct PeerRecord {
  std::uint64_t pending_bundle_count = 0;
  std::function<std::size_t()> draw_payload_size;  // If empty, the link's preferred size.
  std::uint64_t taken_bundle_count = 0;
  bool is_exhausted = false;  // The link has started the last bundle and asked for another.
  std::map<std::uint64_t, BundleOutcome> outcomes;
  std::map<std::uint64_t, IntervalSet> partial_deliveries;
  std::uint64_t blind_loss_end_token = 0;

  std::vector<ContactState> states;
  std::multiset<std::uint64_t> received_tokens;
  std::map<std::uint64_t, IntervalSet> partial_bundles;
  std::uint64_t received_payload_bytes = 0;  // Includes the complete segments of partial bundles.
  std::vector<Bytes> control_messages;
  std::vector<Bytes> beacon_payloads;
};

// Aborts if a received bundle differs from the one sent, or if the link breaks the LinkClient contract.
class RecordingClient final : public LinkClient {
 public:
  static constexpr std::size_t kBundleOverheadBytes = 150;

  void handle_contact_state(NodeId peer, ContactState state) override;
  std::optional<OutboundBundle> take_bundle(NodeId peer) override;
  void handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) override;
  void handle_partial_delivery(NodeId peer, std::uint64_t token, const IntervalSet& ranges) override;
  void handle_blind_loss(NodeId peer, std::uint64_t end_token) override;
  void handle_bundle(NodeId peer, const Buffer& bundle) override;
  void handle_partial_bundle(NodeId peer, const PartialBundle& bundle) override;
  void handle_control_message(NodeId peer, ByteView message) override;
  void handle_beacon_payload(NodeId peer, ByteView payload) override;
  bool has_transfers() const override {
    return std::ranges::any_of(peers, [](const auto& item) { return item.second.pending_bundle_count > 0; });
  }

  NodeId self = kNoNode;
  bool verifies_bundles = true;
  std::map<NodeId, PeerRecord> peers;
  std::unique_ptr<LinkLayer> link;
};

struct CapturedDatagram {
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  Bytes bytes;
};

// A pass between kOrbital and kStation.
struct TestPass {
  Duration start = 1s;
  Duration end = 6s;
  double downlink_mbps = 100;
  double uplink_mbps = 20;
  double loss_fraction = 0.05;
  Duration delay = 30ms;
  double burst_packets = 1;
  RateLimiter downlink_limiter;
  RateLimiter uplink_limiter;
  double bit_error_rate = 0;
};

class TestNetwork {
 public:
  explicit TestNetwork(LinkProtocol protocol, std::uint64_t seed = 1);

  void start_node(NodeId id);  // A running node restarts with a new boot id.
  void stop_node(NodeId node) { nodes_.erase(node); }
  void set_plan(const std::vector<TestPass>& passes);
  void set_passes(const std::vector<TestPass>& passes, std::size_t mtu = kDefaultMtu);
  void connect_nodes(NodeId first, NodeId second, const ChannelWindow& window, std::size_t mtu = kDefaultMtu);
  void offer_bundles(NodeId from, NodeId to, std::uint64_t bundle_count = UINT32_MAX);
  void disable_bundle_verification() {
    for (auto& [id, node] : nodes_) node.client.verifies_bundles = false;
  }
  void deliver_datagram(CapturedDatagram datagram);
  void run_to(Duration elapsed_time) { scheduler.run_for(elapsed_time - scheduler.get_elapsed_time()); }

  LinkLayer& get_link(NodeId node) { return *nodes_.at(node).client.link; }
  SimulatedEventLoop& get_loop(NodeId node) { return nodes_.at(node).loop; }  // Of its link threads.
  SimulatedEventLoop& get_engine_loop(NodeId node) { return nodes_.at(node).engine_loop; }
  SingleLoopThreads& get_link_threads(NodeId node) { return nodes_.at(node).link_threads; }
  const ProblemRegistry& get_problems(NodeId node) { return nodes_.at(node).problems; }
  TestKeyRing& get_keys(NodeId node) { return nodes_.at(node).keys; }
  PeerRecord& get_record(NodeId node, NodeId peer) { return nodes_.at(node).client.peers[peer]; }
  LinkStatus get_status(NodeId node, NodeId peer) { return get_link(node).get_status(peer); }
  // Payload bytes received, over the capacity of the passes after loss.
  double compute_efficiency(NodeId from, NodeId to);

  VirtualScheduler scheduler;
  ClusterConfig cluster;  // start_node() gives it to the node, unless cluster_overrides has another.
  std::map<NodeId, ClusterConfig> cluster_overrides;
  bool uses_batch_ciphers = false;  // As a socket does on its threads.
  std::uint64_t batch_decryption_count = 0;
  std::size_t header_bytes = kIpv4UdpHeaderBytes;
  std::map<std::pair<NodeId, NodeId>, std::shared_ptr<Channel>> channels;
  std::function<bool(const CapturedDatagram&)> filter_datagram;                  // Returns false to drop it.
  std::function<Duration(NodeId sender, Duration arrival_time)> delay_datagram;  // Returns a later time.

 private:
  struct Node final : DatagramSocket {
    Node(TestNetwork& network, NodeId id);
    void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override;

    bool has_send_threads() const override { return network.uses_batch_ciphers; }
    void set_decryptor(const SharedDecryptor& offered) override { decryptor = offered; }
    Duration get_receive_delay() const override { return loop.get_time() - arrival_time; }
    std::size_t get_header_bytes(NodeId) override { return network.header_bytes; }

    TestNetwork& network;
    NodeId id;
    MonotonicTime arrival_time;
    SharedDecryptor decryptor;
    SimulatedEventLoop loop;
    SimulatedEventLoop engine_loop;
    SingleLoopThreads link_threads;
    TestKeyRing keys;
    ProblemRegistry problems;
    RecordingClient client;
  };

  SeededRandom random_;
  SharedPlan plan_ = std::make_shared<ContactPlan>();
  std::vector<TestPass> passes_;
  std::map<NodeId, Node> nodes_;
};

}  // namespace obt
