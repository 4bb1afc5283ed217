// One peer's side of a plain-ltp link: unencrypted LTP segments, one in each datagram, at the planned rate.
#pragma once

#include "transport/link/link_set.h"
#include "transport/link/ltp/ltp_layer.h"
#include "transport/link/rate/pacer.h"
#include "transport/link/session/datagram_batch.h"

namespace obt {

// It outlasts contacts, because a relay's LTP engine knows nothing of them.
class PlainLink final : ConvergenceHost {
 public:
  PlainLink(const LinkSetEnvironment& environment, NodeId peer, LinkSetClient& client);

  std::uint64_t get_peer_engine_id() const { return peer_engine_id_; }  // The peer's, or its relay's.
  bool accepts_segment(const ltp::Segment& segment);
  // Returns the completed blocks, each of one or more bundles. Throws kMalformedData.
  std::vector<Buffer> handle_datagram(ByteView datagram);
  void update_path(const LinkStatus& status);
  void send_link_packet(ByteView packet);  // Sends an encrypted link packet once, as a bundle.
  void notify_bundle_ready() { timer_.arm_after(0s); }
  void cancel_bundles() { layer_.get_sender().cancel_sessions(); }
  void override_traffic_totals(LinkStatus& status) const;

 private:
  const PathEstimate& get_path_estimate() const override { return path_; }
  std::optional<OutboundBundle> take_bundle() override;
  void handle_bundle_outcome(std::uint64_t token, BundleOutcome outcome) override {
    client_.handle_bundle_outcome(peer_, token, outcome);
  }
  void handle_bundle(const Buffer& block) override { received_blocks_.push_back(block); }

  EncodedBundle encode_document(const Document& document);
  void send_segments();
  MutableByteView get_segment_buffer() const;
  bool commit_segment(std::size_t size);  // Returns false for size 0.

  LinkSetEnvironment environment_;
  NodeId peer_;
  std::uint64_t peer_engine_id_;
  PathEstimate path_;
  LinkSetClient& client_;
  LtpLayer layer_;
  Pacer pacer_;
  DatagramBatch batch_;
  Timer timer_;
  std::size_t header_bytes_ = kIpv4UdpHeaderBytes;
  bool is_open_ = false;
  std::vector<Buffer> received_blocks_;
  std::uint32_t next_sequence_number_;
  std::uint64_t sent_bytes_ = 0;
  std::uint64_t received_bytes_ = 0;
};

}  // namespace obt
