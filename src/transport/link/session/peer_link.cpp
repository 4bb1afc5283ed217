#include "transport/link/session/peer_link.h"

namespace obt {
namespace {

constexpr std::size_t kBeaconOverheadBytes = 66;
constexpr Duration kMinimumBeaconInterval = 5ms;
constexpr Duration kReacquisitionDuration = 20s;  // Beacons continue this long after a space contact ends.
constexpr int kDistancePerSearchInterval = 1000;
constexpr Duration kMaximumSearchPause = 1500ms;
constexpr Duration kEchoRequirementDuration = 2s;
constexpr Duration kBlindReceptionTimeout = 1s;
constexpr Duration kMinimumBlindRoundTrip = 120ms;
constexpr Duration kMaximumBlindRoundTrip = 800ms;
constexpr Duration kMaximumBeaconInterval = 100ms;    // Unless the link is too slow for that.
constexpr Duration kCrosslinkBeaconInterval = 100ms;  // Its window can be as long as the plan.
constexpr std::uint64_t kPacketsPerDecryptorOffer = 1024;
constexpr int kMaximumBeaconPercent = 50;
constexpr Duration kUnheardTimeout = 2s;
constexpr BitRate kProbeRate{8'000};  // Of the beacons in a direction that is planned at rate 0.
// Beacons repeat the uplink's share at doubling intervals.
constexpr Duration kMinimumShareRepetitionInterval = 20ms;
constexpr Duration kMaximumShareRepetitionInterval = 1s;

bool is_direction_unplanned(const std::optional<PlannedWindow>& window, WallTime wall_time) {
  return window && window->send_rate == BitRate{} &&
         window->get_distance(wall_time) <= 2 * kReacquisitionDuration;
}

// For how long blind packets can have been arriving. If the clocks agree, the beacon's age is half a round
// trip.
Duration estimate_blind_reception(const Beacon& beacon, WallTime wall_time) {
  const Duration age =
      wall_time - std::clamp(beacon.send_time, wall_time - kMaximumBlindRoundTrip / 2, wall_time);
  return beacon.receiving_milliseconds * 1ms + std::max(2 * age, kMinimumBlindRoundTrip);
}

// A source's window is always current, because the pass holder hears the station. So it starts blind.
PathExpectation build_relayed_expectation(const RelayPath& path, std::optional<BitRate> send_share,
                                          bool is_source, WallTime wall_time) {
  const BitRate downlink =
      std::max(is_source ? send_share.value_or(path.downlink) : path.downlink, kProbeRate);
  const BitRate uplink = std::max(is_source ? path.uplink : send_share.value_or(path.uplink), kProbeRate);
  if (!is_source) return {uplink, downlink};
  const WallTime end =
      path.planned_end > wall_time ? std::min(path.planned_end, wall_time + 24h) : wall_time + 24h;
  return {downlink, uplink, PlannedWindow{wall_time - 24h, end, downlink, uplink}};
}

// Uses the window at wall_time + clock_offset if no window with any peer is current at wall_time. Its times
// are this node's.
PathExpectation select_space_expectation(const PlannedWindows& windows, NodeId peer, WallTime wall_time,
                                         Duration clock_offset) {
  const PathExpectation own = build_space_expectation(windows, peer, wall_time);
  if (clock_offset == 0s || !own.window || !windows.list_peers_near_window(wall_time, 0s).empty()) return own;
  PathExpectation shifted = build_space_expectation(windows, peer, wall_time + clock_offset);
  shifted.window->start -= clock_offset;
  shifted.window->end -= clock_offset;
  shifted.window->is_shifted = true;
  return shifted.window->plans_transmission(wall_time) ? shifted : own;
}

}  // namespace

PeerLink::PeerLink(LinkContext& context, NodeId peer, LinkKind kind)
    : context_(context),
      loop_(context.environment.loop),
      kind_(kind),
      is_orbital_(context.environment.cluster.get_node(context.environment.self).role == Role::kOrbital),
      is_crosslink_(is_orbital_ && context.environment.cluster.get_node(peer).role == Role::kOrbital),
      status_{.peer = peer},
      timer_(loop_, [this] { poll_link(); }),
      history_(context.boot_time) {}

void PeerLink::request_contact(MonotonicTime end_time) {
  const MonotonicTime now = loop_.get_time();
  if (requested_until_ < now) {
    search_start_time_ = now;
    schedule_poll();
  }
  requested_until_ = std::max(requested_until_, end_time);
}

void PeerLink::maintain_contact() {
  request_contact(loop_.get_time());
  is_permanent_ = true;
}

void PeerLink::notify_bundle_ready() {
  // The station may not have heard a beacon yet, and could then not decrypt the bundle.
  if (status_.state == ContactState::kBlind && !connection_->get_bundle_tracker().has_outstanding_bundles())
    last_beacon_time_.reset();
  if (connection_ && connection_->notify_bundle_ready()) schedule_poll();
}

void PeerLink::send_control_message(ByteView message, Duration maximum_delay) {
  OBT_CHECK(is_open());
  const MonotonicTime deadline = loop_.get_time() + maximum_delay;
  connection_->add_control_message(message, deadline);
  timer_.arm_at(deadline);
}

void PeerLink::set_relay_path(NodeId next_hop, const RelayPath& path) {
  if (relay_path_ == path && get_next_hop() == next_hop) return;
  if (!relay_path_ || get_next_hop() != next_hop || relay_path_->circuit_index != path.circuit_index) {
    disconnect();
    outbound_.reset();
  }
  store_relay_path(next_hop, path);
  schedule_poll();
}

void PeerLink::disconnect() {
  if (is_open()) {
    if (connection_->is_peer_overdue()) report_lost_bundles();
    connection_->send_close_frame(loop_.get_time());
    context_.batch.flush_datagrams();
  }
  if (connection_) close_contact(loop_.get_time());
  store_relay_path(kNoNode, std::nullopt);
  schedule_poll();
}

void PeerLink::set_shares(std::optional<BitRate> downlink, std::optional<BitRate> uplink) {
  set_send_share(downlink);
  if (std::exchange(uplink_share_, uplink) == uplink) return;
  uplink_share_time_ = loop_.get_time();
  schedule_poll();
}

void PeerLink::set_send_share(std::optional<BitRate> share) {
  const std::optional<BitRate> previous_share = std::exchange(send_share_, share);
  if (share == previous_share) return;
  if (has_send_share()) nonzero_send_share_ = share;
  schedule_poll();
  if (!connection_) return;
  connection_->set_share(loop_.get_time(), send_share_);
  connection_->set_expectation(loop_.get_time(), build_expectation());
  if (previous_share == BitRate{} || !share) connection_->restore_expected_rate(loop_.get_time());
  if (context_.handle_capacity_change) context_.handle_capacity_change(status_.peer);
}

const PathSample* PeerLink::find_latest_sample() const {
  return connection_ && connection_->get_latest_sample() ? &*connection_->get_latest_sample() : nullptr;
}

void PeerLink::request_measurement() {
  if (!is_open()) return;
  connection_->request_measurement(loop_.get_time());
  schedule_poll();
}

void PeerLink::store_relay_path(NodeId next_hop, const std::optional<RelayPath>& path) {
  if (!relay_path_ && !path) return;
  context_.batch.flush_datagrams();
  relay_path_ = path;
  status_.pass_holder = path ? path->pass_holder : kNoNode;
  if (path) {
    const NodeId self = context_.environment.self;
    context_.relay_hops[status_.peer] = {
        next_hop,
        {is_orbital_ ? self : status_.peer, is_orbital_ ? status_.peer : self, path->circuit_index}};
  } else {
    context_.relay_hops.erase(status_.peer);
  }
}

// A station answers over the path of the beacon that may start its next contact.
void PeerLink::adopt_relay_path(const Beacon& beacon) {
  if (!is_orbital_) store_relay_path(beacon.relay_path.value_or(RelayPath()).pass_holder, beacon.relay_path);
}

void PeerLink::send_relayed_segment(ByteView header, ByteView datagram) {
  if (is_open()) connection_->send_relayed_segment(loop_.get_time(), header, datagram);
}

std::size_t PeerLink::get_header_bytes() const {
  return context_.environment.socket.get_header_bytes(get_next_hop()) +
         (relay_path_ ? kRelayOverheadBytes : 0);
}

bool PeerLink::create_outbound_session() {
  if (outbound_) return true;
  const LinkSetEnvironment& environment = context_.environment;
  const std::vector<PairKey> keys = environment.keys.get_pair_keys(status_.peer);
  if (keys.empty()) return false;
  outbound_.emplace(keys.front(), SessionId{environment.self, environment.boot_id, ++session_count_},
                    status_.peer, context_.batch);
  return true;
}

// A contact keeps its keys while the key ring still accepts them, so a rotation does not interrupt it.
void PeerLink::handle_key_change() {
  if (!connection_) {
    outbound_.reset();
    return;
  }
  const std::vector<PairKey> keys = context_.environment.keys.get_pair_keys(status_.peer);
  const auto is_revoked = [&](const SessionCipher& cipher) {
    return std::ranges::find(keys, cipher.get_pair_key()) == keys.end();
  };
  if (is_revoked(outbound_->get_cipher()) || (inbound_ && is_revoked(inbound_->cipher))) {
    close_contact(loop_.get_time());
    is_beacon_requested_ = true;
    schedule_poll();
  }
}

void PeerLink::handle_mismatch(const PeerMismatch& mismatch) {
  if (is_open()) return;  // The datagram is forged, or the contact is about to time out.
  if (mismatch_monitor_.record_mismatch(mismatch)) {
    is_beacon_requested_ = true;
    schedule_poll();
  }
  context_.client.handle_status_change(status_.peer);
}

LinkProtocol PeerLink::get_protocol() const {
  return context_.environment.cluster.get_link_protocol(context_.environment.self, status_.peer);
}

bool PeerLink::is_echo_current(const Beacon& beacon) const {
  return outbound_ && beacon.echo == outbound_->get_cipher().get_token();
}

// A node that cannot answer opens no contact, but still accepts what is sent blind.
bool PeerLink::is_beacon_fresh(const Beacon& beacon) const {
  if (!may_transmit()) return false;
  return is_echo_current(beacon) || (loop_.get_time() >= echo_required_until_ &&
                                     history_.is_send_time_fresh(beacon.send_time, loop_.get_wall_time()));
}

bool PeerLink::is_session_obsolete(const BeaconHeader& header) const {
  const SessionId& session = header.session;
  if (inbound_ && inbound_->id.boot_id == session.boot_id) return session.number < inbound_->id.number;
  return history_.is_beacon_retired(header);
}

void PeerLink::handle_beacon(const BeaconHeader& header, const SessionCipher& cipher, const Beacon& beacon,
                             std::size_t datagram_bytes) {
  const MonotonicTime now = loop_.get_time();
  if (is_session_obsolete(header)) {
    ++context_.rejected_packets.replayed;
    return;
  }
  const NodeId pass_holder = beacon.relay_path.value_or(RelayPath()).pass_holder;
  // A source chooses the path itself. A station's cluster file may lack the holder.
  if (is_orbital_ ? pass_holder != status_.pass_holder
                  : beacon.relay_path && context_.environment.cluster.find_node(pass_holder) == nullptr)
    return;
  if (!inbound_) adopt_relay_path(beacon);
  if (beacon.protocol != get_protocol())
    return handle_mismatch({.kind = MismatchKind::kProtocol, .protocol = beacon.protocol});
  mismatch_monitor_.clear_mismatch();
  // An orbital node that may not answer can still learn the plan that lets it.
  if ((may_send_blind_ || is_crosslink_) && !may_transmit() && !beacon.payload.empty())
    context_.client.handle_beacon_payload(status_.peer, beacon.payload);
  const bool is_fresh = is_beacon_fresh(beacon);
  if ((!inbound_ || inbound_->id != header.session) && !accept_session(header, cipher, beacon)) {
    if (is_open()) ++context_.rejected_packets.replayed;
    // A live peer echoes the reply, which makes its next beacon fresh.
    heard_token_ = cipher.get_token();
    is_beacon_requested_ = true;
    return;
  }
  if (!connection_->accept_packet(now, header.packet_number, datagram_bytes)) {
    ++context_.rejected_packets.replayed;
    return;
  }
  if (beacon.is_bound && !is_echo_current(beacon)) {  // The peer paired with an earlier session of this node.
    // Without an echo, each end could pair for ever with the session that the other has just closed.
    echo_required_until_ = now + kEchoRequirementDuration;
    close_contact(now);
    adopt_relay_path(beacon);
    heard_token_ = cipher.get_token();
    is_beacon_requested_ = true;
    return;
  }
  if (!is_open()) is_beacon_requested_ = true;
  if (!is_fresh) return;
  history_.record_send_time(beacon.send_time);
  if (may_send_blind_ && !is_open()) context_.station_clock.record_time(status_.peer, now, beacon.send_time);
  inbound_->is_bound |= beacon.is_bound;
  accepts_relayed_contacts_ = beacon.accepts_relayed_contacts;
  connection_->set_send_window(
      std::min(kDefaultWindowBytes + beacon.extra_window_mebibytes * kMebibyte, kMaximumWindowBytes));
  if (!is_orbital_ && header.packet_number + 1 == connection_->get_expected_packet_number())
    set_send_share(beacon.uplink_share);
  if (!is_open()) open_contact(now, estimate_blind_reception(beacon, loop_.get_wall_time()));
  if (!beacon.payload.empty() && beacon.payload != inbound_->beacon_payload) {
    inbound_->beacon_payload = beacon.payload;
    context_.client.handle_beacon_payload(status_.peer, beacon.payload);
  }
}

bool PeerLink::accept_session(const BeaconHeader& header, const SessionCipher& cipher, const Beacon& beacon) {
  const MonotonicTime now = loop_.get_time();
  // Bundles of a blind session are accepted without proof of freshness, but never displace another session.
  if (!is_beacon_fresh(beacon) && (!beacon.is_blind || connection_)) return false;
  if (inbound_) close_contact(now);
  adopt_relay_path(beacon);
  if ((beacon.is_bound && !is_echo_current(beacon)) || !create_outbound_session()) return false;
  if (!connection_) create_connection();
  connection_->reject_packets_below(header.packet_number);
  inbound_ = InboundSession{header.session, cipher, now};
  context_.links_by_hint[get_sender_hint(status_.peer)].push_back({this});
  return true;
}

void PeerLink::retire_inbound_session() {
  std::erase_if(context_.links_by_hint[get_sender_hint(status_.peer)],
                [this](const LinkCandidate& candidate) { return candidate.link == this; });
  history_.retire_session(inbound_->id, connection_->get_expected_packet_number() - 1);
  inbound_.reset();
}

bool PeerLink::handle_packet(MonotonicTime now, const ShortHeader& header, ByteView datagram) {
  const std::uint64_t packet_number = expand_truncated_number(
      header.truncated_packet_number, kPacketNumberBits, connection_->get_expected_packet_number());
  const std::optional<ByteView> content = inbound_->cipher.decrypt_message(
      packet_number, build_associated_data(header, outbound_->get_cipher().get_token()),
      datagram.subspan(kShortHeaderBytes), context_.plaintext_buffer);
  if (!content) return false;
  if (header.kind != PacketKind::kBlindSegment) {
    inbound_->is_bound = true;
    if (!is_open()) open_contact(now, now - inbound_->start_time + kMaximumBlindRoundTrip);
  }
  if (header.kind == PacketKind::kSegment && !is_crosslink_ &&
      ++inbound_->decrypted_count % kPacketsPerDecryptorOffer == 0)
    offer_decryptor(packet_number);
  handle_content(now, packet_number, header.kind, *content);
  return true;
}

void PeerLink::handle_content(MonotonicTime now, std::uint64_t packet_number, PacketKind kind,
                              ByteView content) {
  try {
    if (!connection_->handle_packet(now, packet_number, kind, content)) ++context_.rejected_packets.replayed;
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kMalformedData) throw;
    ++context_.rejected_packets.malformed;
  }
}

// A socket has one decryptor, so it mostly serves the link that would otherwise decrypt the most packets.
void PeerLink::offer_decryptor(std::uint64_t packet_number) {
  const BatchCipher cipher(inbound_->cipher, packet_number, outbound_->get_cipher().get_token());
  context_.environment.socket.set_decryptor(std::make_shared<BatchDecryptor>(
      BatchDecryptor{std::bind_front(&BatchCipher::decrypt_batch, cipher),
                     [this, cipher, lifetime = std::weak_ptr(inbound_->lifetime)](ByteView batch,
                                                                                  std::size_t datagram_size) {
                       if (!lifetime.expired()) handle_plaintext(cipher, batch, datagram_size);
                     }}));
}

void PeerLink::handle_plaintext(const BatchCipher& cipher, ByteView batch, std::size_t datagram_size) {
  if (context_.client.is_overloaded()) return;  // The peer repeats them.
  const MonotonicTime now = loop_.get_time();
  visit_datagrams(batch, datagram_size, [&](ByteView datagram) {
    prefetch_next_datagram(batch, datagram);
    const std::uint64_t packet_number =
        expand_truncated_number(parse_short_header(datagram)->truncated_packet_number, kPacketNumberBits,
                                connection_->get_expected_packet_number());
    if (cipher.has_packet(packet_number)) {
      handle_content(now, packet_number, PacketKind::kSegment,
                     datagram.subspan(kShortHeaderBytes, datagram.size() - kPacketOverheadBytes));
    } else {
      ++context_.rejected_packets.replayed;
    }
  });
  handle_batch_end();
}

// With many slow contacts a batch is one datagram, and a poll costs more than decrypting it.
void PeerLink::handle_batch_end() {
  if (!is_open() || is_beacon_requested_ || connection_->needs_poll()) return poll_link();
  timer_.arm_at(connection_->get_frames_time());
}

PathExpectation PeerLink::build_expectation() const {
  if (relay_path_)
    return build_relayed_expectation(*relay_path_, nonzero_send_share_, is_orbital_, loop_.get_wall_time());
  if (kind_ == LinkKind::kSpace) {
    const WallTime time = loop_.get_wall_time();
    const Duration offset = is_open() ? 0s : context_.station_clock.get_offset(loop_.get_time(), time);
    return select_space_expectation(*context_.windows, status_.peer, time, offset);
  }
  const ClusterConfig& cluster = context_.environment.cluster;
  return build_ground_expectation(cluster.get_node(context_.environment.self),
                                  cluster.get_node(status_.peer));
}

void PeerLink::create_connection() {
  const LinkSetEnvironment& environment = context_.environment;
  ConnectionOptions options{kind_, get_protocol(), get_header_bytes()};
  if (kind_ == LinkKind::kSpace) {
    const std::optional<std::size_t> configured_mtu = environment.cluster.space_mtu;
    options.maximum_mtu = std::min(configured_mtu.value_or(kJumboMtu), kJumboMtu);
    options.assumed_mtu = std::min(context_.space_mtu, options.maximum_mtu);
    options.blind_mtu = std::min(options.assumed_mtu, configured_mtu.value_or(kSafeMtu));
    options.is_downlink = may_send_blind_;
    options.loss_fraction = context_.space_loss_fraction;
    options.is_shared = environment.cluster.has_crosslinks();
    if (is_crosslink_)
      options.handle_relayed_segment = std::bind_front(context_.handle_relayed_segment, status_.peer);
  }
  connection_ = std::make_unique<Connection>(environment, context_.client, options, build_expectation(),
                                             *outbound_, status_);
}

void PeerLink::open_contact(MonotonicTime now, Duration peer_receiving_duration) {
  status_.peer_boot_id = inbound_->id.boot_id;
  outbound_->bind_to_peer(inbound_->cipher.get_token());
  connection_->get_bundle_tracker().report_blind_loss(now - peer_receiving_duration);
  connection_->open_contact(now);
  // The peer needs a beacon before it can decrypt anything else.
  is_beacon_requested_ = true;
  last_beacon_time_.reset();
  set_state(ContactState::kOpen);
}

void PeerLink::close_contact(MonotonicTime now) {
  connection_->finish_bundles();
  // The stations' clocks may be the wrong ones, so the next window starts with the same ranges.
  if (status_.state == ContactState::kBlind && is_window_shifted_)
    connection_->get_bundle_tracker().report_blind_loss(MonotonicTime::max());
  if (is_open()) {
    if (!relay_path_ && context_.subflow_index == 0) search_start_time_ = now;
    beacon_payload_.clear();
  }
  if (is_open() && kind_ == LinkKind::kSpace && !relay_path_) {
    context_.space_mtu = std::min(connection_->get_mtu(), kStandardMtu);
    context_.space_loss_fraction = status_.loss_fraction;
  }
  if (inbound_) retire_inbound_session();
  connection_.reset();
  outbound_.reset();
  heard_token_.reset();
  send_share_ = nonzero_send_share_ = uplink_share_ = std::nullopt;
  uplink_share_time_.reset();
  status_.send_rate = status_.receive_rate = {};
  set_state(ContactState::kClosed);
  if (!is_orbital_) store_relay_path(kNoNode, std::nullopt);
}

void PeerLink::set_state(ContactState state) {
  context_.contact_count += (state != ContactState::kClosed) - (status_.state != ContactState::kClosed);
  if (std::exchange(status_.state, state) == state) return;
  if (state == ContactState::kClosed) ++status_.contact_number;
  context_.client.handle_contact_state(status_.peer, state);
  if (context_.handle_link_change) context_.handle_link_change();
}

SilenceTolerance PeerLink::get_silence_tolerance(MonotonicTime now,
                                                 const std::optional<PlannedWindow>& window) const {
  if (!is_orbital_ || (context_.contact_count == 1 && !relay_path_)) return SilenceTolerance::kFull;
  const WallTime heard_time = loop_.get_wall_time() - (now - *status_.last_heard_time);
  const bool has_ended_as_planned = window && loop_.get_wall_time() > window->end &&
                                    std::chrono::abs(heard_time - window->end) < status_.round_trip_time;
  return has_ended_as_planned ? SilenceTolerance::kNone : SilenceTolerance::kShort;
}

// The last packet heard had left the peer by the cutoff, so bundles taken after it found no link.
void PeerLink::report_lost_bundles() {
  connection_->get_bundle_tracker().report_lost_since(*status_.last_heard_time +
                                                      connection_->get_report_interval());
}

void PeerLink::update_contact_state(MonotonicTime now, const std::optional<PlannedWindow>& window) {
  const bool should_send_blind =
      may_send_blind_ && window && window->plans_transmission(loop_.get_wall_time()) && may_transmit();
  if (is_open()) {
    connection_->keep_open_until(requested_until_);
    if (is_permanent_) connection_->set_permanent();
    if (connection_->has_peer_timed_out(get_silence_tolerance(now, window))) {
      if (kind_ == LinkKind::kSpace) report_lost_bundles();
    } else if (!connection_->has_ended(now)) {
      return;
    }
    connection_->send_close_frame(now);
    close_contact(now);
  } else if (inbound_ ? now >= *status_.last_heard_time + kBlindReceptionTimeout
                      : connection_ && (!should_send_blind || window->is_shifted != is_window_shifted_)) {
    close_contact(now);
  }
  if (should_send_blind && !connection_ && create_outbound_session()) {
    create_connection();
    last_beacon_time_.reset();
    is_window_shifted_ = window->is_shifted;
    set_state(ContactState::kBlind);
  }
}

void PeerLink::poll_link() {
  const MonotonicTime now = loop_.get_time();
  const PathExpectation expectation = build_expectation();
  const std::optional<PlannedWindow>& window = expectation.window;
  update_contact_state(now, window);
  MonotonicTime poll_time = send_due_beacon(now, window);
  if (status_.state != ContactState::kClosed) {
    connection_->set_receive_window(context_.receive_window_bytes);
    connection_->set_share(now, send_share_);
    connection_->set_expectation(now, expectation);
    connection_->set_muted(should_mute(now, window));
    poll_time = std::min(poll_time, connection_->send_packets(now));
  } else if (inbound_) {
    poll_time = std::min(poll_time, *status_.last_heard_time + kBlindReceptionTimeout);
  } else if (window) {
    const Duration time_to_start = window->start - loop_.get_wall_time();
    for (const Duration delay : {time_to_start - kBeaconMargin, time_to_start}) {
      if (delay > 0s && delay <= 2 * kBeaconMargin) poll_time = std::min(poll_time, now + delay);
    }
  }
  context_.batch.flush_datagrams();
  context_.client.handle_status_change(status_.peer);
  if (std::exchange(was_heard_, is_heard()) != is_heard()) {
    if (context_.handle_link_change) context_.handle_link_change();
    if (context_.handle_capacity_change) context_.handle_capacity_change(status_.peer);
  }
  if (poll_time != MonotonicTime::max()) timer_.arm_at(poll_time);
}

// A peer that has heard no beacon can decrypt nothing else.
bool PeerLink::should_mute(MonotonicTime now, const std::optional<PlannedWindow>& window) const {
  if (!may_transmit()) return true;
  return kind_ == LinkKind::kSpace && is_open() && !is_heard() &&
         (is_direction_unplanned(window, loop_.get_wall_time()) ||
          now > inbound_->start_time + kUnheardTimeout);
}

Duration PeerLink::compute_beacon_interval(BitRate rate, int percent) const {
  const std::size_t size_bytes = kBeaconOverheadBytes + get_header_bytes() + beacon_payload_.size();
  return compute_transmission_time(size_bytes * 100 / percent, rate).value_or(0s);
}

std::optional<Duration> PeerLink::get_beacon_interval(MonotonicTime now,
                                                      const std::optional<PlannedWindow>& window) const {
  const std::optional<Duration> interval = get_preferred_beacon_interval(now, window);
  if (!interval) return std::nullopt;
  const bool is_probe = !is_heard() && is_direction_unplanned(window, loop_.get_wall_time());
  return std::max(*interval, is_probe ? compute_beacon_interval(kProbeRate, 100)
                                      : compute_beacon_interval(get_send_rate(), kMaximumBeaconPercent));
}

std::optional<Duration> PeerLink::get_preferred_beacon_interval(
    MonotonicTime now, const std::optional<PlannedWindow>& window) const {
  const auto compute_interval = [&](int percent) {
    return std::clamp(compute_beacon_interval(get_send_rate(), percent), kMinimumBeaconInterval,
                      kMaximumBeaconInterval);
  };
  if (is_beacon_requested_) return compute_interval(is_open() ? 2 : 50);
  if (status_.state == ContactState::kBlind && connection_->get_bundle_tracker().has_outstanding_bundles()) {
    return compute_interval(1);
  }
  if (is_open()) {
    if (!inbound_->is_bound || connection_->is_peer_overdue())
      return std::max<Duration>(20ms, compute_interval(10));
    if (!uplink_share_time_ || !last_beacon_time_) return std::nullopt;
    const Duration share_age = *last_beacon_time_ - *uplink_share_time_;
    return share_age < 0s
               ? 0s
               : std::clamp(share_age, kMinimumShareRepetitionInterval, kMaximumShareRepetitionInterval);
  }
  const Duration distance = window ? window->get_distance(loop_.get_wall_time()) : Duration::max();
  if (distance <= kBeaconMargin && is_crosslink_) return kCrosslinkBeaconInterval;
  if (distance <= kBeaconMargin)
    return std::max<Duration>(distance == 0s ? 10ms : 20ms, compute_interval(50));
  if (!search_start_time_) return std::nullopt;
  const Duration search_duration = now - *search_start_time_;
  if (kind_ == LinkKind::kGround ? !is_permanent_ && now > requested_until_
                                 : search_duration > kReacquisitionDuration)
    return std::nullopt;
  return std::clamp<Duration>(search_duration / 10, 20ms, 200ms);
}

// Returns the time of the next beacon.
MonotonicTime PeerLink::send_due_beacon(MonotonicTime now, const std::optional<PlannedWindow>& window) {
  std::optional<Duration> interval = get_beacon_interval(now, window);
  if (interval && (!last_beacon_time_ || now >= *last_beacon_time_ + *interval)) {
    send_beacon(now);
    interval = get_beacon_interval(now, window);
  }
  return interval ? *last_beacon_time_ + *interval : MonotonicTime::max();
}

// A contact is unlikely far from the windows of a plan that has not expired.
void PeerLink::send_search_beacon() {
  const MonotonicTime now = loop_.get_time();
  if (now < next_search_time_ || status_.state != ContactState::kClosed) return;
  send_beacon(now);
  context_.batch.flush_datagrams();
  context_.client.handle_status_change(status_.peer);
  const WallTime wall_time = loop_.get_wall_time();
  const std::optional<PlannedWindow> window = context_.windows->find_nearest_window(status_.peer, wall_time);
  if (window && wall_time < context_.windows->get_plan_end())
    next_search_time_ =
        now + std::min(window->get_distance(wall_time) / kDistancePerSearchInterval, kMaximumSearchPause);
}

void PeerLink::send_beacon(MonotonicTime now) {
  last_beacon_time_ = now;
  is_beacon_requested_ = false;
  if (!may_transmit() || !create_outbound_session()) return;
  const std::size_t datagram_bytes = outbound_->send_beacon(
      is_crosslink_ ? kCrosslinkBeaconFirstByte : kBeaconFirstByte,
      {.send_time = loop_.get_wall_time(),
       .echo = inbound_ ? inbound_->cipher.get_token() : heard_token_,
       .is_bound = is_open(),
       .is_blind = status_.state == ContactState::kBlind,
       .receiving_milliseconds =
           static_cast<std::uint32_t>(inbound_ ? (now - inbound_->start_time) / 1ms : 0),
       .payload =
           is_heard() && (connection_->is_peer_overdue() || uplink_share_time_) ? Bytes() : beacon_payload_,
       .protocol = get_protocol(),
       .accepts_relayed_contacts =
           !is_orbital_ && kind_ == LinkKind::kSpace && context_.environment.cluster.has_crosslinks(),
       .relay_path = relay_path_,
       .extra_window_mebibytes =
           static_cast<std::uint16_t>((context_.receive_window_bytes - kDefaultWindowBytes) / kMebibyte),
       .uplink_share = uplink_share_});
  const std::size_t packet_bytes = datagram_bytes + get_header_bytes();
  status_.sent_bytes += packet_bytes;
  status_.sent_feedback_bytes += packet_bytes;
  if (connection_) connection_->record_sent_datagram(now, datagram_bytes);
}

}  // namespace obt
