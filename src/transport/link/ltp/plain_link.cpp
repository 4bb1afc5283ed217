#include "transport/link/ltp/plain_link.h"

#include "format/bundle/bundle_tag.h"

namespace obt {
namespace {

// Applies until the first contact has measured the path.
const PathEstimate kAssumedPath{.has_feedback = true,
                                .send_rate = BitRate::from_mbps(20),
                                .round_trip_time = 100ms,
                                .maximum_segment_bytes = kSafeMtu - kIpv6UdpHeaderBytes};
// Other LTP engines pass segments between processes, so their reports take longer than the path alone.
constexpr Duration kMinimumRoundTripTime = 20ms;

// The queue of a relay is not measured and its socket buffer may be small, so bursts are short.
PacingPolicy build_pacing_policy(const PathEstimate& path) {
  return {.rate = path.send_rate, .batch_interval = 2ms, .burst_duration = 4ms};
}

std::uint64_t find_peer_engine_id(const ClusterConfig& cluster, NodeId self, NodeId peer) {
  const LinkConfig* link = cluster.find_link(self, peer);
  return link && link->relay_engine_id ? *link->relay_engine_id : peer;
}

}  // namespace

// A random first session number keeps a restarted node's sessions apart from those that its peer remembers.
PlainLink::PlainLink(const LinkSetEnvironment& environment, NodeId peer, LinkSetClient& client)
    : environment_(environment),
      peer_(peer),
      peer_engine_id_(find_peer_engine_id(environment.cluster, environment.self, peer)),
      path_(kAssumedPath),
      client_(client),
      layer_({environment.self, peer_engine_id_, environment.random.draw_value<std::uint32_t>()},
             environment.random, *this),
      pacer_(environment.loop.get_time(), environment.socket.get_buffer_bytes()),
      batch_(environment.socket),
      timer_(environment.loop, [this] { send_segments(); }),
      next_sequence_number_(environment.random.draw_value<std::uint32_t>()) {}

// Reports name no receiver, so the session number identifies the link.
bool PlainLink::accepts_segment(const ltp::Segment& segment) {
  return is_from_receiver(segment.type) ? layer_.get_sender().has_used_session_number(segment.session_number)
                                        : segment.originator == peer_engine_id_;
}

std::vector<Buffer> PlainLink::handle_datagram(ByteView datagram) {
  received_bytes_ += datagram.size() + header_bytes_;
  timer_.arm_after(0s);
  layer_.handle_segment(environment_.loop.get_time(), datagram);
  return std::exchange(received_blocks_, {});
}

void PlainLink::update_path(const LinkStatus& status) {
  is_open_ = status.state == ContactState::kOpen;
  if (!is_open_) return;
  header_bytes_ = environment_.socket.get_header_bytes(peer_);
  // Standard LTP cannot discover the path MTU.
  path_.maximum_segment_bytes =
      std::min(environment_.cluster.space_mtu.value_or(kSafeMtu), kJumboMtu) - header_bytes_;
  path_.send_rate = status.expected_send_rate;
  path_.round_trip_time = std::max(status.round_trip_time, kMinimumRoundTripTime);
}

EncodedBundle PlainLink::encode_document(const Document& document) {
  return encode_document_bundle(
      {environment_.self, peer_, environment_.loop.get_wall_time(), next_sequence_number_++}, document);
}

// A relay gets only whole bundles: HDTN discards fragments, and ION truncates their offsets to 32 bits.
std::optional<OutboundBundle> PlainLink::take_bundle() {
  std::optional<OutboundBundle> outbound = client_.take_bundle(peer_);
  if (!outbound) return std::nullopt;
  outbound->bundle = add_bundle_tag(outbound->bundle, environment_.keys);
  if (peer_engine_id_ != peer_) {
    outbound->bundle = encode_document({DocumentType::kEncapsulatedBundle, outbound->bundle.to_buffer()});
  }
  return outbound;
}

void PlainLink::send_link_packet(ByteView packet) {
  const EncodedBundle bundle = encode_document({DocumentType::kLinkControl, Buffer::copy_from(packet)});
  pacer_.add_credit(environment_.loop.get_time(), build_pacing_policy(path_));
  // A packet that does not fit is lost, and the link's MTU discovery then makes its packets smaller.
  commit_segment(layer_.get_sender().write_unreliable_block(bundle, get_segment_buffer()));
  batch_.flush_datagrams();
}

void PlainLink::override_traffic_totals(LinkStatus& status) const {
  status.sent_bytes = sent_bytes_;
  status.received_bytes = received_bytes_;
  if (!is_open_) return;
  status.send_rate = path_.send_rate;
  status.preferred_fragment_bytes = compute_ltp_fragment_bytes(path_.send_rate);
}

void PlainLink::send_segments() {
  const MonotonicTime now = environment_.loop.get_time();
  pacer_.add_credit(now, build_pacing_policy(path_));
  layer_.handle_timeout(now);
  while (commit_segment(layer_.write_feedback_segment(now, get_segment_buffer(), false))) continue;
  while (is_open_ && pacer_.has_credit() &&
         commit_segment(layer_.write_data_segment(now, get_segment_buffer()))) {
    continue;
  }
  batch_.flush_datagrams();
  client_.handle_status_change(peer_);
  if (is_open_ && !pacer_.has_credit()) timer_.arm_at(pacer_.get_next_batch_time());
  if (const std::optional<MonotonicTime> deadline = layer_.get_deadline()) timer_.arm_at(*deadline);
}

MutableByteView PlainLink::get_segment_buffer() const {
  return batch_.get_next_datagram().first(path_.maximum_segment_bytes);
}

bool PlainLink::commit_segment(std::size_t size) {
  if (size == 0) return false;
  batch_.commit_datagram(peer_, size);
  pacer_.consume_credit(size + header_bytes_);
  sent_bytes_ += size + header_bytes_;
  return true;
}

}  // namespace obt
