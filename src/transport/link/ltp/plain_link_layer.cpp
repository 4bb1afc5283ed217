#include "transport/link/ltp/plain_link_layer.h"

#include "format/bundle/bundle_tag.h"
#include "transport/link/ltp/plain_link.h"
#include "transport/link/session/packet_format.h"

namespace obt {
namespace {

// It is the encrypted layer's client and socket, and passes on all that concerns other peers.
class PlainLinkLayer final : public LinkSet, LinkSetClient, DatagramSocket {
 public:
  PlainLinkLayer(const LinkSetEnvironment& environment, LinkSetClient& client,
                 const std::set<NodeId>& plain_peers, const LinkSetFactory& create_encrypted_layer)
      : self_(environment.self), keys_(environment.keys), client_(client), socket_(environment.socket) {
    LinkSetClient& interceptor = *this;
    for (const NodeId peer : plain_peers) links_.try_emplace(peer, environment, peer, client);
    encrypted_ = create_encrypted_layer({{environment.cluster, environment.loop, *this},
                                         environment.self,
                                         environment.boot_id,
                                         environment.keys,
                                         environment.random,
                                         environment.problems},
                                        interceptor);
  }

  void handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) override {
    if (batch.empty() || datagram_size == 0 || !is_ltp_datagram(batch)) {
      return encrypted_->handle_datagrams(source, batch, datagram_size);
    }
    visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
      try {
        handle_ltp_datagram(source, datagram);
      } catch (const Error& error) {
        if (error.get_code() != ErrorCode::kMalformedData) throw;
        ++rejected_packets_.malformed;
      }
    });
  }

  void notify_bundle_ready(NodeId peer) override {
    if (links_.contains(peer)) return links_.at(peer).notify_bundle_ready();
    encrypted_->notify_bundle_ready(peer);
  }

  LinkStatus get_status(NodeId peer) const override {
    LinkStatus status = encrypted_->get_status(peer);
    if (links_.contains(peer)) links_.at(peer).override_traffic_totals(status);
    return status;
  }

  std::vector<LinkStatus> list_statuses() const override {
    std::vector<LinkStatus> statuses = encrypted_->list_statuses();
    for (LinkStatus& status : statuses) status = get_status(status.peer);
    return statuses;
  }

  RejectedPacketCounts get_rejected_packet_counts() const override {
    RejectedPacketCounts counts = encrypted_->get_rejected_packet_counts();
    counts += rejected_packets_;
    return counts;
  }

  void set_windows(SharedWindows windows) override { encrypted_->set_windows(std::move(windows)); }
  void tunnel_introduction(NodeId peer, ByteView datagram) override {
    if (links_.contains(peer)) links_.at(peer).send_link_packet(datagram);
  }
  void request_contact(NodeId peer, MonotonicTime end_time) override {
    encrypted_->request_contact(peer, end_time);
  }
  void maintain_contact(NodeId peer) override { encrypted_->maintain_contact(peer); }
  void send_control_message(NodeId peer, Bytes message, Duration maximum_delay) override {
    encrypted_->send_control_message(peer, std::move(message), maximum_delay);
  }
  void set_beacon_payload(NodeId peer, Bytes payload) override {
    encrypted_->set_beacon_payload(peer, std::move(payload));
  }

 private:
  void send_datagrams(NodeId peer, ByteView batch, std::size_t datagram_size) override {
    if (!links_.contains(peer)) return socket_.send_datagrams(peer, batch, datagram_size);
    PlainLink& link = links_.at(peer);
    link.update_path(encrypted_->get_status(peer));
    visit_datagrams(batch, datagram_size, [&](ByteView packet) { link.send_link_packet(packet); });
  }

  Duration get_receive_delay() const override { return socket_.get_receive_delay(); }
  std::size_t get_buffer_bytes() const override { return socket_.get_buffer_bytes(); }
  std::size_t get_header_bytes(NodeId peer) override { return socket_.get_header_bytes(peer); }

  void handle_contact_state(NodeId peer, ContactState state) override {
    if (const auto link = links_.find(peer); link != links_.end()) {
      link->second.cancel_bundles();
      link->second.update_path(encrypted_->get_status(peer));
      link->second.notify_bundle_ready();
    }
    client_.handle_contact_state(peer, state);
  }

  std::optional<OutboundBundle> take_bundle(NodeId peer) override {
    return links_.contains(peer) ? std::nullopt : client_.take_bundle(peer);
  }
  void handle_bundle(NodeId peer, const Buffer& bundle) override { client_.handle_bundle(peer, bundle); }
  void handle_bundle_outcome(NodeId peer, std::uint64_t token, BundleOutcome outcome) override {
    client_.handle_bundle_outcome(peer, token, outcome);
  }
  void handle_partial_bundle(NodeId peer, const PartialBundle& bundle) override {
    client_.handle_partial_bundle(peer, bundle);
  }
  void handle_partial_delivery(NodeId peer, std::uint64_t token, const IntervalSet& ranges) override {
    client_.handle_partial_delivery(peer, token, ranges);
  }
  void handle_blind_loss(NodeId peer, std::uint64_t end_token) override {
    client_.handle_blind_loss(peer, end_token);
  }
  void handle_control_message(NodeId peer, ByteView message) override {
    client_.handle_control_message(peer, message);
  }
  void handle_beacon_payload(NodeId peer, ByteView payload) override {
    client_.handle_beacon_payload(peer, payload);
  }
  bool has_transfers() const override { return client_.has_transfers(); }
  void handle_status_change(NodeId peer) override { client_.handle_status_change(peer); }
  bool may_transmit(NodeId peer) const override { return client_.may_transmit(peer); }

  PlainLink& find_link(SourceAddress source, const ltp::Segment& segment) {
    for (auto& [peer, link] : links_) {
      if (!link.accepts_segment(segment)) continue;
      source_addresses_[peer] = source;
      return link;
    }
    // A report on a session from before this node's restart must be acknowledged too.
    for (const auto& [peer, address] : source_addresses_) {
      if (address == source && is_from_receiver(segment.type)) return links_.at(peer);
    }
    throw Error(ErrorCode::kMalformedData, "no plain-ltp link has originator={} session_number={}",
                segment.originator, segment.session_number);
  }

  void handle_ltp_datagram(SourceAddress source, ByteView datagram) {
    Decoder decoder(datagram);
    PlainLink& link = find_link(source, ltp::read_segment(decoder));
    for (const Buffer& block : link.handle_datagram(datagram)) {
      for (const Buffer& bundle : split_bundles(block)) dispatch_bundle(source, link, bundle);
    }
  }

  // Several peers can share one relay, so the bundle's source names the peer.
  void dispatch_bundle(SourceAddress source, const PlainLink& link, const Buffer& bundle) {
    const PrimaryBlock primary = decode_bundle(bundle).primary;
    const auto peer = static_cast<NodeId>(primary.source.node);
    if (primary.destination.node != self_ || primary.source.node != peer || !links_.contains(peer) ||
        links_.at(peer).get_peer_engine_id() != link.get_peer_engine_id()) {
      throw Error(ErrorCode::kMalformedData, "engine_id={} carries no bundles from node {} to node {}",
                  link.get_peer_engine_id(), primary.source.node, primary.destination.node);
    }
    const auto content = decode_transfer_bundle(bundle);
    const auto* document = std::get_if<Document>(&content);
    if (document && document->type == DocumentType::kLinkControl) {
      if (is_introduction(document->data.get_view()))
        return client_.handle_introduction(document->data.get_view());
      return encrypted_->handle_datagrams(source, document->data.get_view(), document->data.size());
    }
    const bool is_encapsulated = document && document->type == DocumentType::kEncapsulatedBundle;
    if (const auto original = remove_bundle_tag(is_encapsulated ? document->data : bundle, peer, keys_)) {
      client_.handle_bundle(peer, *original);
    } else {
      ++rejected_packets_.unauthenticated;
    }
  }

  NodeId self_;
  const KeyRing& keys_;
  LinkSetClient& client_;
  DatagramSocket& socket_;
  std::map<NodeId, PlainLink> links_;
  std::map<NodeId, SourceAddress> source_addresses_;  // Of each link's latest datagram.
  std::unique_ptr<LinkSet> encrypted_;
  RejectedPacketCounts rejected_packets_;
};

}  // namespace

std::set<NodeId> list_plain_peers(const ClusterConfig& cluster, NodeId self) {
  std::set<NodeId> peers;
  for (const LinkConfig& link : cluster.links) {
    if (link.protocol != LinkProtocol::kPlainLtp) continue;
    if (link.from == self) peers.insert(link.to);
    if (link.to == self) peers.insert(link.from);
  }
  return peers;
}

std::unique_ptr<LinkSet> add_plain_links(const LinkSetEnvironment& environment, LinkSetClient& client,
                                         const LinkSetFactory& create_encrypted_layer) {
  const std::set<NodeId> plain_peers = list_plain_peers(environment.cluster, environment.self);
  if (plain_peers.empty()) return create_encrypted_layer(environment, client);
  return std::make_unique<PlainLinkLayer>(environment, client, plain_peers, create_encrypted_layer);
}

}  // namespace obt
