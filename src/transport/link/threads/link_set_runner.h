// Runs one LinkSet on its link thread, and passes its callbacks to the engine's thread.
#pragma once

#include <mutex>

#include "transport/link/link_set.h"
#include "transport/link/relay/relay_link_set.h"
#include "transport/link/threads/bundle_queue.h"
#include "transport/link/threads/bundle_supplier.h"
#include "transport/link/threads/callback_batch.h"
#include "transport/link/threads/transmit_gate.h"

namespace obt {

// What a node's link threads know of the engine.
struct EngineHandle {
  LinkClient& client;  // Both are for use on the engine's thread only.
  BundleSupplier& supplier;
  std::atomic<bool> is_inhibited = false;
  std::atomic<bool> has_transfers = false;
  std::atomic<std::uint64_t> undelivered_bytes = 0;  // Received, and waiting for the engine's thread.
};

class LinkSetRunner final : private LinkSetClient, NeighborClient {
 public:
  LinkSetRunner(const LinkEnvironment& environment, std::size_t thread_index, EngineHandle& engine);

  // For the link thread. A call with the contact_number of a contact that has closed does nothing.
  LinkSet& get_link_set() { return *link_set_; }
  RelayLinkSet* find_relay_link_set() { return relay_link_set_; }
  void handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size);
  void send_introduction(NodeId peer, ByteView datagram);
  void set_windows(const SharedWindows& windows);
  void set_crosslink_windows(const SharedWindows& windows);
  void set_pass_demand(const PassDemand& demand);
  void queue_bundle(NodeId peer, std::uint64_t contact_number, QueuedBundle bundle);
  void send_control_message(NodeId peer, std::uint64_t contact_number, Bytes message, Duration maximum_delay);

  // For any thread.
  LinkStatus get_status(NodeId peer) const;
  std::vector<LinkStatus> list_statuses() const;
  RejectedPacketCounts get_rejected_packet_counts() const;

 private:
  void handle_contact_state(NodeId peer, ContactState state) override;
  std::optional<OutboundBundle> take_bundle(NodeId peer) override;
  void handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) override;
  void handle_partial_delivery(NodeId peer, std::uint64_t token, const IntervalSet& ranges) override;
  void handle_blind_loss(NodeId peer, std::uint64_t end_token) override;
  void handle_bundle(NodeId peer, const Buffer& bundle) override;
  void handle_partial_bundle(NodeId peer, const PartialBundle& bundle) override;
  void handle_control_message(NodeId peer, ByteView message) override;
  void handle_beacon_payload(NodeId peer, ByteView payload) override;
  void handle_pass_grants(const PassGrants& grants) override;
  void handle_relay_report(const RelayReport& report) override;
  NeighborClient* get_neighbor_client() override { return this; }
  void handle_neighbor(const Neighbor& neighbor) override;
  void handle_neighbor_message(const std::vector<NodeId>& return_hops, const Buffer& message) override;
  bool has_transfers() const override;
  bool is_overloaded() const override;
  void handle_status_change(NodeId peer) override;
  bool may_transmit(NodeId peer) const override { return gate_.may_transmit(peer); }

  void handle_introduction(ByteView datagram) override;  // With its prefix.
  bool is_engine_overloaded(ByteView datagram) const;
  template <typename Callback>
  void deliver_data(std::size_t size_bytes, Callback callback);

  EngineHandle& engine_;
  const ClusterConfig& cluster_;
  NodeId self_;
  TransmitGate gate_;
  EventLoop& loop_;
  mutable CallbackBatch events_;
  std::unordered_map<NodeId, BundleQueue> queues_;  // Of the contacts that are blind or open.
  MonotonicTime introduction_time_;                 // When those that were passed on have used up their rate.
  std::unique_ptr<LinkSet> link_set_;
  RelayLinkSet* relay_link_set_ =
      dynamic_cast<RelayLinkSet*>(link_set_.get());  // Null if the node does not relay.

  mutable std::mutex status_mutex_;  // Guards the remaining members.
  std::unordered_map<NodeId, LinkStatus> statuses_;
  RejectedPacketCounts rejected_packets_;
};

}  // namespace obt
