#include "transport/link/session/encrypted_link_set.h"

#include "transport/link/ltp/plain_link_layer.h"
#include "transport/link/ltp/segment.h"

namespace obt {
namespace {

// Also bounds the reaction to a wall clock step or a key change.
constexpr Duration kWindowScanInterval = 1s;

bool has_role(const LinkSetEnvironment& environment, NodeId node, Role role) {
  return environment.cluster.get_node(node).role == role;
}

}  // namespace

EncryptedLinkSet::EncryptedLinkSet(const LinkSetEnvironment& environment, LinkSetClient& client,
                                   EncryptedLinkSetOptions options)
    : options_(std::move(options)),
      context_{environment, client, environment.loop.get_wall_time(), DatagramBatch(environment.socket)},
      environment_(context_.environment),
      key_generation_(environment.keys.get_generation()),
      window_timer_(environment.loop, [this] { scan_windows(); }) {
  context_.subflow_index = options_.subflow_index;
  if (options_.subflow_index > 0) return;  // Its links have no windows.
  window_timer_.arm_after(0s);
  if (has_role(environment, environment.self, Role::kOrbital)) {
    search_.emplace(context_, has_crosslinks() ? Role::kOrbital : Role::kStation,
                    [this](NodeId peer) { find_or_create_link(peer)->send_search_beacon(); });
  }
}

void EncryptedLinkSet::handle_datagrams(SourceAddress source, ByteView batch, std::size_t datagram_size) {
  if (batch.empty() || datagram_size == 0) {
    ++context_.rejected_packets.malformed;
    return;
  }
  check_key_generation();
  const MonotonicTime now = environment_.loop.get_time();
  PeerLink* previous_link = nullptr;
  visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
    prefetch_next_datagram(batch, datagram);
    PeerLink* link = handle_datagram(now, source, datagram);
    if (link == nullptr || link == previous_link) return;
    if (previous_link != nullptr) previous_link->handle_batch_end();
    previous_link = link;
  });
  if (previous_link != nullptr) previous_link->handle_batch_end();
}

void EncryptedLinkSet::set_windows(SharedWindows windows) {
  context_.windows = std::move(windows);
  context_.receive_window_bytes = std::max(
      context_.receive_window_bytes, compute_receive_window_bytes(context_.windows->get_peak_receive_rate()));
  window_timer_.arm_after(0s);
}

void EncryptedLinkSet::request_contact(NodeId peer, MonotonicTime end_time) {
  if (PeerLink* link = find_or_create_link(peer)) link->request_contact(end_time);
}

void EncryptedLinkSet::maintain_contact(NodeId peer) {
  if (PeerLink* link = find_or_create_link(peer)) link->maintain_contact();
}

void EncryptedLinkSet::notify_bundle_ready(NodeId peer) {
  if (const auto link = links_.find(peer); link != links_.end()) link->second.notify_bundle_ready();
}

void EncryptedLinkSet::send_control_message(NodeId peer, Bytes message, Duration maximum_delay) {
  links_.at(peer).send_control_message(message, maximum_delay);
}

void EncryptedLinkSet::set_beacon_payload(NodeId peer, Bytes payload) {
  OBT_CHECK(payload.size() <= kMaximumBeaconPayloadBytes);
  if (PeerLink* link = find_or_create_link(peer)) link->set_beacon_payload(std::move(payload));
}

LinkStatus EncryptedLinkSet::get_status(NodeId peer) const {
  const auto link = links_.find(peer);
  return link == links_.end() ? LinkStatus{.peer = peer} : link->second.get_status();
}

std::vector<LinkStatus> EncryptedLinkSet::list_statuses() const {
  std::vector<LinkStatus> statuses;
  statuses.reserve(links_.size());
  for (const auto& [peer, link] : links_) statuses.push_back(link.get_status());
  std::ranges::sort(statuses, {}, &LinkStatus::peer);
  return statuses;
}

PeerLink* EncryptedLinkSet::find_link(NodeId peer) {
  const auto link = links_.find(peer);
  return link != links_.end() ? &link->second : nullptr;
}

PeerLink* EncryptedLinkSet::find_or_create_link(NodeId peer) {
  if (PeerLink* link = find_link(peer)) return link;
  if (peer == environment_.self || !environment_.owns_link(peer) ||
      environment_.cluster.find_node(peer) == nullptr)
    return nullptr;
  const bool is_crosslink = has_role(environment_, environment_.self, Role::kOrbital) &&
                            has_role(environment_, peer, Role::kOrbital);
  if (is_crosslink != has_crosslinks()) return nullptr;
  const LinkKind kind =
      get_link_kind(environment_.cluster.get_node(environment_.self), environment_.cluster.get_node(peer));
  return &links_.try_emplace(peer, context_, peer, kind).first->second;
}

// Returns the link that the datagram authenticated for, or null after counting it as rejected.
PeerLink* EncryptedLinkSet::handle_datagram(MonotonicTime now, SourceAddress source, ByteView datagram) {
  if (datagram.size() <= kMaximumDatagramBytes) {
    if (const std::optional<ShortHeader> header = parse_short_header(datagram))
      return handle_packet(now, source, *header, datagram);
    const bool is_beacon = datagram[0] == (has_crosslinks() ? kCrosslinkBeaconFirstByte : kBeaconFirstByte);
    if (!is_beacon && has_crosslinks()) {
      pass_on_datagram(source, datagram);
      return nullptr;
    }
    try {
      if (is_beacon) return handle_beacon(source, datagram);
      identify_foreign_datagram(datagram);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kMalformedData) throw;
    }
  }
  ++context_.rejected_packets.malformed;
  return nullptr;
}

// Hints collide, and each wrong candidate costs a decryption. `source` only orders the attempts.
PeerLink* EncryptedLinkSet::handle_packet(MonotonicTime now, SourceAddress source, const ShortHeader& header,
                                          ByteView datagram) {
  std::vector<LinkCandidate>& candidates = context_.links_by_hint[header.sender_hint];
  const auto likeliest = std::ranges::find(candidates, source, &LinkCandidate::source);
  if (likeliest != candidates.end() && likeliest != candidates.begin())
    std::swap(*likeliest, candidates.front());
  for (LinkCandidate& candidate : candidates) {
    if (!candidate.link->handle_packet(now, header, datagram)) continue;
    candidate.source = source;
    if (&candidate != &candidates.front()) std::swap(candidate, candidates.front());
    return candidates.front().link;
  }
  pass_on_datagram(source, datagram);
  return nullptr;
}

void EncryptedLinkSet::pass_on_datagram(SourceAddress source, ByteView datagram) {
  if (options_.handle_foreign_datagram) return options_.handle_foreign_datagram(source, datagram);
  ++context_.rejected_packets.unauthenticated;
}

PeerLink* EncryptedLinkSet::handle_beacon(SourceAddress source, ByteView datagram) {
  Decoder decoder(datagram.subspan(1));
  const auto header = decoder.read_value<BeaconHeader>();
  const ByteView message = decoder.get_remaining();
  const ByteView associated_data = datagram.first(datagram.size() - message.size());
  if (header.receiver != environment_.self) {
    ++context_.rejected_packets.unauthenticated;
    return nullptr;
  }
  if (header.session.number >> kSubflowIndexShift != options_.subflow_index) {
    pass_on_datagram(source, datagram);
    return nullptr;
  }
  for (const PairKey& key : environment_.keys.get_pair_keys(header.session.sender)) {
    const SessionCipher cipher(key, header.session, environment_.self);
    const std::optional<ByteView> content =
        cipher.decrypt_message(header.packet_number, associated_data, message, context_.plaintext_buffer);
    PeerLink* link = content ? find_or_create_link(header.session.sender) : nullptr;
    if (link == nullptr || header.packet_number > kMaximumPacketNumber) continue;
    link->handle_beacon(header, cipher, decode_tagged<Beacon>(*content), datagram.size());
    return link;
  }
  ++context_.rejected_packets.unauthenticated;
  record_mismatch(header.session.sender, {MismatchKind::kKeys});
  return nullptr;
}

// Recognizes a plain LTP segment, and a beacon of another wire version. Throws kMalformedData.
void EncryptedLinkSet::identify_foreign_datagram(ByteView datagram) {
  if (const std::optional<BeaconPrefix> prefix = parse_beacon_prefix(datagram)) {
    record_mismatch(prefix->sender,
                    {.kind = MismatchKind::kWireVersion, .wire_version = prefix->wire_version});
  } else if (is_ltp_datagram(datagram)) {
    Decoder decoder(datagram);
    record_mismatch(static_cast<NodeId>(ltp::read_segment(decoder).originator),
                    {.kind = MismatchKind::kProtocol, .protocol = LinkProtocol::kPlainLtp});
  }
}

void EncryptedLinkSet::record_mismatch(NodeId peer, const PeerMismatch& mismatch) {
  if (PeerLink* link = find_or_create_link(peer)) link->handle_mismatch(mismatch);
}

void EncryptedLinkSet::check_key_generation() {
  const std::uint64_t generation = environment_.keys.get_generation();
  if (std::exchange(key_generation_, generation) == generation) return;
  for (const LinkStatus& status : list_statuses()) links_.at(status.peer).handle_key_change();
}

void EncryptedLinkSet::poll_links_near_window(WallTime time) {
  for (const NodeId peer :
       context_.windows->list_peers_near_window(time, kBeaconMargin + kWindowScanInterval)) {
    if (PeerLink* link = find_or_create_link(peer)) link->poll_link();
  }
}

void EncryptedLinkSet::scan_windows() {
  check_key_generation();
  const WallTime wall_time = environment_.loop.get_wall_time();
  poll_links_near_window(wall_time);
  const Duration offset = context_.station_clock.get_offset(environment_.loop.get_time(), wall_time);
  if (offset != 0s) poll_links_near_window(wall_time + offset);
  window_timer_.arm_after(kWindowScanInterval);
}

}  // namespace obt
