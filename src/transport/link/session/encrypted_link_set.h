// Dispatches datagrams and calls to the peer links.
#pragma once

#include <unordered_map>

#include "transport/link/session/contact_search.h"
#include "transport/link/session/peer_link.h"

namespace obt {

// Several link sets of one thread can share a socket. Each passes on the datagrams that are not its own.
struct EncryptedLinkSetOptions {
  bool has_crosslinks = false;  // It then has no other links.
  std::size_t subflow_index = 0;
  std::function<void(SourceAddress source, ByteView datagram)> handle_foreign_datagram;
};

class EncryptedLinkSet final : public LinkSet {
 public:
  EncryptedLinkSet(const LinkSetEnvironment& environment, LinkSetClient& client,
                   EncryptedLinkSetOptions options = {});

  void handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) override;
  void set_windows(SharedWindows windows) override;
  void request_contact(NodeId peer, MonotonicTime end_time) override;
  void maintain_contact(NodeId peer) override;
  void notify_bundle_ready(NodeId peer) override;
  void send_control_message(NodeId peer, Bytes message, Duration maximum_delay) override;
  void set_beacon_payload(NodeId peer, Bytes payload) override;
  LinkStatus get_status(NodeId peer) const override;
  std::vector<LinkStatus> list_statuses() const override;
  RejectedPacketCounts get_rejected_packet_counts() const override { return context_.rejected_packets; }

  // Returns null for this node, for one that is not in the cluster, and for another link set's peer.
  PeerLink* find_or_create_link(NodeId peer);
  PeerLink* find_link(NodeId peer);
  const std::unordered_map<NodeId, PeerLink>& get_links() const { return links_; }
  LinkContext& get_context() { return context_; }

 private:
  bool has_crosslinks() const { return options_.has_crosslinks; }
  PeerLink* handle_datagram(MonotonicTime now, SourceAddress source, ByteView datagram);
  PeerLink* handle_packet(MonotonicTime now, SourceAddress source, const ShortHeader& header,
                          ByteView datagram);
  PeerLink* handle_beacon(SourceAddress source, ByteView datagram);
  void pass_on_datagram(SourceAddress source, ByteView datagram);
  void identify_foreign_datagram(ByteView datagram);
  void record_mismatch(NodeId peer, const PeerMismatch& mismatch);
  void check_key_generation();
  void poll_links_near_window(WallTime time);
  void scan_windows();

  EncryptedLinkSetOptions options_;
  LinkContext context_;
  const LinkSetEnvironment& environment_;
  std::unordered_map<NodeId, PeerLink> links_;
  std::uint64_t key_generation_;
  Timer window_timer_;
  std::optional<ContactSearch> search_;
};

}  // namespace obt
