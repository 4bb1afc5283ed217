#include "transport/link/session/connection.h"

#include "base/core/rounding.h"
#include "transport/link/compact/compact_layer.h"
#include "transport/link/ltp/ltp_layer.h"

namespace obt {
namespace {

constexpr Duration kAssumedRoundTripTime = 100ms;
constexpr Duration kStartupDuration = 30ms;
constexpr Duration kMaximumFramesDelay = 8ms;
constexpr BitRate kScarceFeedbackRate{50'000};
constexpr Duration kGroundIdleTimeout = 1s;
constexpr Duration kIgnoredReceiveDelay = 100ms;  // A longer wait is overload, not a scheduling stall.
constexpr Duration kReceiveRatePeriod = 250ms;
constexpr std::size_t kControlChunkHeaderBytes = 12;
constexpr std::size_t kMinimumFeedbackCapacity = 400;
constexpr BitRate kMinimumControlRepetitionRate = BitRate::from_mbps(10);
constexpr Duration kControlRepetitionDelay = 30ms;
// Control messages go before data, because they may borrow more from the pacer than one data packet can.
constexpr double kControlDebtPacketCount = 2;
// Reports may borrow more again, but must not fill the buffer of a link that is too slow for them.
constexpr double kFeedbackDebtPacketCount = 3;
constexpr Duration kFeedbackDebtDuration = 200ms;

}  // namespace

Connection::Connection(const LinkSetEnvironment& environment, LinkClient& client,
                       const ConnectionOptions& options, const PathExpectation& expectation,
                       OutboundSession& session, LinkStatus& status)
    : loop_(environment.loop),
      socket_(environment.socket),
      client_(client),
      options_(options),
      expectation_(expectation),
      session_(session),
      status_(status),
      receive_period_start_(loop_.get_time()),
      monitor_(kAssumedRoundTripTime, options.loss_fraction),
      rate_controller_(options.kind, expectation.send_rate),
      pacer_(loop_.get_time(), socket_.get_buffer_bytes()),
      mtu_(options.assumed_mtu - options.header_bytes, options.header_bytes, options.maximum_mtu),
      schedule_(options.kind, loop_.get_time()),
      bundles_(status.peer, client, environment.loop, path_) {
  path_.is_shared = options.is_shared;
  set_expectation(loop_.get_time(), expectation);

  if (options.protocol != LinkProtocol::kCompact) {
    layer_ =
        std::make_unique<LtpLayer>(LtpOptions{environment.self, status.peer}, environment.random, bundles_);
    return;
  }
  layer_ =
      create_compact_layer({.received_packets = received_packets_,
                            .get_next_packet_number = [this] { return session_.get_next_packet_number(); },
                            .uses_erasure_coding = options.kind == LinkKind::kSpace},
                           bundles_);
}

void Connection::open_contact(MonotonicTime now) {
  path_.has_feedback = true;
  if (options_.kind == LinkKind::kSpace) startup_end_time_ = now + kStartupDuration;
  peer_needed_until_ = now + kGroundIdleTimeout;
  rate_controller_.start_probing(now);
  bundles_.notify_bundle_ready();
  update_path_estimate();
}

void Connection::set_expectation(MonotonicTime now, const PathExpectation& expectation) {
  const bool has_rate_changed = expectation.send_rate != expectation_.send_rate;
  expectation_ = expectation;
  if (expectation.window) path_.planned_end_time = now + (expectation.window->end - loop_.get_wall_time());
  if (has_rate_changed) rate_controller_.set_expected_rate(now, expectation.send_rate);
  update_path_estimate();
}

void Connection::set_share(MonotonicTime now, std::optional<BitRate> share) {
  path_.has_share = share != BitRate{};
  rate_controller_.set_share(now, share);
}

bool Connection::repeats_control_messages() const {
  return options_.is_downlink && path_.send_rate >= kMinimumControlRepetitionRate;
}

void Connection::add_control_message(ByteView message, MonotonicTime deadline) {
  control_sender_.add_message(message, deadline);
  // Delivery is in order, so an urgent message would wait for the timeout of any earlier chunk that was lost.
  if (repeats_control_messages() && deadline <= loop_.get_time())
    control_sender_.repeat_unacknowledged_bytes();
}

bool Connection::notify_bundle_ready() {
  bundles_.notify_bundle_ready();
  return !next_batch_time_;
}

bool Connection::has_ended(MonotonicTime now) const {
  const bool is_unused = options_.kind == LinkKind::kGround && !is_permanent_ &&
                         now > std::max(needed_until_, peer_needed_until_) && control_sender_.is_idle() &&
                         !bundles_.has_outstanding_bundles();
  return has_peer_closed_ || is_unused;
}

void Connection::update_segment_sizes(MonotonicTime now) {
  const std::size_t overhead_bytes =
      options_.header_bytes + kPacketOverheadBytes + get_segment_prefix_bytes();
  const std::size_t mtu = path_.has_feedback ? get_mtu() : options_.blind_mtu;
  path_.maximum_segment_bytes = mtu - overhead_bytes;
  path_.preferred_segment_bytes =
      std::min({mtu, packet_size_.get_limit_bytes(now), compute_largest_packet_bytes(path_.send_rate)}) -
      overhead_bytes;
}

void Connection::update_path_estimate() {
  const MonotonicTime now = loop_.get_time();
  status_.send_rate = path_.send_rate = rate_controller_.get_rate();
  // Routing takes a ground link's rate for the backhaul, which a probe would overstate.
  if (options_.kind == LinkKind::kGround)
    status_.send_rate = std::min(path_.send_rate, rate_controller_.get_capacity());
  status_.expected_send_rate = expectation_.send_rate;
  status_.round_trip_time = path_.round_trip_time = monitor_.get_round_trip_time();
  path_.minimum_round_trip_time = monitor_.get_minimum_round_trip_time();
  status_.loss_fraction = path_.loss_fraction = monitor_.get_loss_fraction();
  path_.peer_send_rate = announced_peer_rate_.value_or(expectation_.receive_rate);
  const bool is_peer_slow = path_.peer_send_rate > BitRate{} && path_.peer_send_rate < kScarceFeedbackRate;
  rate_controller_.set_feedback_scarce(is_peer_slow || path_.send_rate < kScarceFeedbackRate);
  update_segment_sizes(now);
  path_.report_interval = schedule_.get_peer_interval();
  status_.preferred_fragment_bytes = options_.protocol == LinkProtocol::kCompact
                                         ? compute_compact_fragment_bytes(now, path_, options_.is_downlink)
                                         : compute_ltp_fragment_bytes(path_.send_rate);
  // A small bundle often arrives without loss, so the peer has data one repair round sooner.
  if (now < startup_end_time_)
    status_.preferred_fragment_bytes = compute_minimum_fragment_bytes(path_.send_rate);
  schedule_.set_path(now, path_, std::max(expectation_.receive_rate, status_.receive_rate));
}

void Connection::update_receive_rate(MonotonicTime now) {
  if (now - receive_period_start_ < kReceiveRatePeriod) return;
  const double seconds = to_seconds(now - std::exchange(receive_period_start_, now));
  status_.receive_rate = {static_cast<std::uint64_t>(std::exchange(receive_period_bytes_, 0) * 8 / seconds)};
}

bool Connection::accept_packet(MonotonicTime now, std::uint64_t packet_number, std::size_t datagram_bytes) {
  const std::uint64_t previous_end = received_packets_.get_end();
  if (!received_packets_.add_packet(packet_number)) return false;
  status_.inbound_packets.sent +=
      received_packets_.get_received_count() == 1 ? 1 : received_packets_.get_end() - previous_end;
  ++status_.inbound_packets.received;
  if (packet_number + 1 == received_packets_.get_end()) {
    highest_read_time_ = now;
    // On the ground this node's CPU is often the bottleneck, so its socket buffer counts as the queue.
    const Duration ignored_delay =
        options_.kind == LinkKind::kSpace ? kIgnoredReceiveDelay : kReceiveAccumulationTime;
    highest_arrival_time_ = now - std::clamp<Duration>(socket_.get_receive_delay(), 0s, ignored_delay);
  }
  largest_datagram_.add_datagram(now, datagram_bytes);
  needs_poll_ |= is_peer_overdue();
  schedule_.record_received_packet(now);
  status_.last_heard_time = now;
  status_.received_bytes += datagram_bytes + options_.header_bytes;
  update_receive_rate(now);
  return true;
}

bool Connection::handle_packet(MonotonicTime now, std::uint64_t packet_number, PacketKind kind,
                               ByteView content) {
  const std::size_t datagram_bytes = content.size() + kPacketOverheadBytes;
  if (!accept_packet(now, packet_number, datagram_bytes)) return false;
  path_.is_peer_blind = kind == PacketKind::kBlindSegment;
  if (kind == PacketKind::kFrames) {
    Decoder decoder(content);
    const LinkFrames frames = decode_frames(decoder);
    handle_frames(now, frames);
    content = frames.is_padded ? ByteView() : decoder.get_remaining();
  } else {
    schedule_.record_traffic(now);
    receive_period_bytes_ += datagram_bytes + options_.header_bytes;
  }
  if (content.empty()) return true;
  const std::size_t prefix_bytes = kind == PacketKind::kFrames ? 0 : get_segment_prefix_bytes();
  if (prefix_bytes > 0 && content[0] != 0) {
    options_.handle_relayed_segment(content);
  } else if (content.size() > prefix_bytes) {
    needs_poll_ |= layer_->handle_segment(now, content.subspan(prefix_bytes));
  }
  return true;
}

void Connection::handle_frames(MonotonicTime now, const LinkFrames& frames) {
  needs_poll_ = true;
  if (frames.closes_contact) has_peer_closed_ = true;
  if (frames.requests_report) schedule_.request_immediate_report();
  if (frames.report) {
    schedule_.set_peer_interval(frames.report->next_report_milliseconds * 1ms, frames.offers_dormancy);
    announced_peer_rate_ =
        frames.send_rate.value_or(std::max(expectation_.receive_rate, kMaximumAnnouncedRate));
    handle_report(now, *frames.report);
  }
  if (frames.needs_contact)
    peer_needed_until_ = now + std::max(kGroundIdleTimeout, 2 * schedule_.get_peer_interval());
  if (frames.control_acknowledgment) control_sender_.handle_acknowledgment(*frames.control_acknowledgment);
  if (!frames.control_chunk) return;
  schedule_.record_control_chunk(now);
  control_receiver_.handle_chunk(*frames.control_chunk);
  while (const std::optional<Bytes> message = control_receiver_.take_message()) {
    client_.handle_control_message(status_.peer, *message);
  }
}

void Connection::handle_report(MonotonicTime now, const PathReport& report) {
  const std::optional<PathSample> sample = monitor_.handle_report(now, report);
  if (!sample) return;
  if (const std::optional<PathSample> previous = std::exchange(latest_sample_, sample)) {
    status_.outbound_packets.sent += sample->sent_count - previous->sent_count;
    status_.outbound_packets.received += sample->received_count - previous->received_count;
  }
  mtu_.handle_report(report);
  if (options_.kind == LinkKind::kSpace) packet_size_.add_sample(now, *sample);
  if (options_.is_shared && !bundles_.has_outstanding_bundles()) {
    rate_controller_.handle_idle_sample(now, *sample);
  } else {
    rate_controller_.handle_sample(now, *sample, schedule_.get_peer_interval());
  }
  update_path_estimate();
}

MonotonicTime Connection::send_packets(MonotonicTime now) {
  needs_poll_ = false;
  pacer_.add_credit(now, rate_controller_.get_pacing_policy());
  schedule_measurements(now);
  if (layer_->get_deadline().value_or(MonotonicTime::max()) <= now) layer_->handle_timeout(now);
  if (!control_sender_.is_idle() || bundles_.has_outstanding_bundles())
    keep_open_until(now + kGroundIdleTimeout / 2);
  schedule_.set_dormancy_allowed(now, schedule_.is_unused(now) && now > needed_until_);
  if (schedule_.is_unused(now)) received_packets_.release_history();
  control_sender_.detect_losses(now);
  if (!is_muted_) send_mtu_probes(now);
  while (get_frames_time() <= now) send_frames(now);
  send_feedback_segments(now);
  if (next_batch_time_.value_or(now) <= now) send_data_segments(now);
  return std::min(
      {get_frames_time(), next_batch_time_.value_or(MonotonicTime::max()),
       std::max(layer_->get_deadline().value_or(MonotonicTime::max()), get_feedback_credit_time())});
}

void Connection::schedule_measurements(MonotonicTime now) {
  if (std::exchange(measured_step_time_, rate_controller_.get_step_time()) !=
      rate_controller_.get_step_time()) {
    schedule_.schedule_measurement(now);
    if (next_batch_time_) next_batch_time_ = std::min(*next_batch_time_, pacer_.get_next_batch_time());
  }
  if (const Duration pause = rate_controller_.take_drain_duration(loop_.get_wall_time()); pause > 0s) {
    pacer_.consume_credit(compute_capacity_bytes(path_.send_rate, pause));
    schedule_.schedule_measurement(now + pause);
  }
}

MonotonicTime Connection::get_feedback_credit_time() const {
  const double debt_bytes = std::max<double>(kFeedbackDebtPacketCount * path_.preferred_segment_bytes,
                                             compute_capacity_bytes(path_.send_rate, kFeedbackDebtDuration));
  return pacer_.get_credit_time(-debt_bytes);
}

MonotonicTime Connection::get_frames_time() const {
  if (!path_.has_feedback) return MonotonicTime::max();
  const MonotonicTime credit_time =
      pacer_.get_credit_time(-kControlDebtPacketCount * path_.preferred_segment_bytes);
  const MonotonicTime due_time = std::min(std::max(schedule_.get_report_time(), get_feedback_credit_time()),
                                          std::max(control_sender_.get_deadline(), credit_time));
  // The queue is shortest just before a batch. Earlier frames would arrive no sooner, and might not fit.
  const bool is_batch_near = options_.kind == LinkKind::kSpace && next_batch_time_ &&
                             *next_batch_time_ - kMaximumFramesDelay <= due_time;
  return is_batch_near ? std::max(due_time, *next_batch_time_) : due_time;
}

void Connection::send_frames(MonotonicTime now) {
  LinkFrames frames{.needs_contact = is_permanent_ || now <= needed_until_};
  if (schedule_.should_add_report(now)) {
    add_report(now, frames);
    frames.requests_report |= send_capacity_probe(now);
  }
  const MutableByteView content = session_.get_content_buffer().first(path_.preferred_segment_bytes);
  const std::size_t reserved_bytes =
      std::min(content.size(), encode_frames(frames).size() + kControlChunkHeaderBytes);
  const Duration timeout = path_.round_trip_time * 5 / 4 + schedule_.get_acknowledgment_delay() + 10ms;
  frames.control_chunk = control_sender_.take_chunk(content.size() - reserved_bytes, now + timeout);
  // A lost chunk delays all later messages, such as an urgent demand. Its copy shares the next report's
  // packet.
  if (frames.control_chunk && repeats_control_messages())
    control_sender_.repeat_last_chunk(now + kControlRepetitionDelay);

  std::size_t size = write_frames(frames);
  if (frames.report && size < content.size())
    size += layer_->write_feedback_segment(now, content.subspan(size), true);
  send_feedback_packet(now, PacketKind::kFrames, size);
}

std::size_t Connection::write_frames(const LinkFrames& frames) {
  const Bytes encoded = encode_frames(frames);
  std::ranges::copy(encoded, session_.get_content_buffer().begin());
  return encoded.size();
}

void Connection::write_padding(std::size_t content_size) {
  std::ranges::fill(session_.get_content_buffer().first(content_size), 0);
  write_frames({.is_padded = true});
}

bool Connection::send_capacity_probe(MonotonicTime now) {
  const std::size_t packet_bytes = rate_controller_.take_probe_bytes(now);
  if (packet_bytes == 0) return false;
  const std::size_t content_size =
      std::clamp<std::size_t>(subtract_saturating(packet_bytes, options_.header_bytes + kPacketOverheadBytes),
                              1, path_.preferred_segment_bytes);
  write_padding(content_size);
  send_feedback_packet(now, PacketKind::kFrames, content_size);
  return true;
}

void Connection::add_report(MonotonicTime now, LinkFrames& frames) {
  frames.requests_report = schedule_.is_request_due(now);
  frames.offers_dormancy = schedule_.is_dormancy_allowed();
  if (path_.send_rate < kMaximumAnnouncedRate) frames.send_rate = path_.send_rate;
  frames.control_acknowledgment = control_receiver_.take_acknowledgment();
  frames.report = PathReport{
      .packet_number = received_packets_.get_end() - 1,
      .arrival_tick = static_cast<std::uint16_t>(highest_arrival_time_.time_since_epoch() / kReportTick),
      .hold_ticks = static_cast<std::uint32_t>((now - highest_read_time_) / kReportTick),
      .received_count = received_packets_.get_received_count(),
      .largest_datagram_bytes = static_cast<std::uint16_t>(largest_datagram_.get_largest_bytes()),
      .next_report_milliseconds = static_cast<std::uint16_t>(schedule_.record_sent_report(now) / 1ms)};
}

void Connection::send_relayed_segment(MonotonicTime now, ByteView header, ByteView datagram) {
  const MutableByteView content = session_.get_content_buffer();
  const std::size_t content_size = header.size() + datagram.size();
  if (is_muted_ || content_size > content.size()) return;
  // g++ 12 compiles std::ranges::copy to a byte loop.
  std::copy_n(datagram.data(), datagram.size(), std::copy_n(header.data(), header.size(), content.data()));
  const std::size_t packet_bytes =
      session_.send_packet(PacketKind::kSegment, content_size) + options_.header_bytes;
  status_.sent_bytes += packet_bytes;
  monitor_.record_sent_packet(now, session_.get_next_packet_number() - 1, packet_bytes,
                              pacer_.get_unused_bytes());
}

void Connection::send_close_frame(MonotonicTime now) {
  send_feedback_packet(now, PacketKind::kFrames, write_frames({.closes_contact = true}));
}

void Connection::finish_bundles() {
  layer_->report_partial_bundles();
  bundles_.report_unknown_outcomes();
}

// Probes take no pacer credit and count as empty in rate measurements: most exceed the MTU and use no
// capacity.
void Connection::send_mtu_probes(MonotonicTime now) {
  while (const std::optional<std::size_t> size = mtu_.take_probe(session_.get_next_packet_number())) {
    const std::size_t content_size = *size - kPacketOverheadBytes;
    write_padding(content_size);
    monitor_.record_sent_packet(now, session_.get_next_packet_number(), 0, pacer_.get_unused_bytes());
    status_.sent_bytes += session_.send_packet(PacketKind::kFrames, content_size) + options_.header_bytes;
    schedule_.request_immediate_report();  // A small packet after the probes lets the peer report on them.
  }
}

// A relayed segment starts with the id of its source, which is not 0.
MutableByteView Connection::prepare_segment_buffer(std::size_t capacity) {
  const MutableByteView content = session_.get_content_buffer();
  content[0] = 0;
  return content.subspan(get_segment_prefix_bytes(), capacity);
}

void Connection::send_feedback_segments(MonotonicTime now) {
  const std::size_t capacity = std::max(path_.maximum_segment_bytes, kMinimumFeedbackCapacity);
  while (get_feedback_credit_time() <= now) {
    const std::size_t size = layer_->write_feedback_segment(now, prepare_segment_buffer(capacity), false);
    if (size == 0) return;
    send_feedback_packet(now, get_segment_kind(), get_segment_prefix_bytes() + size);
  }
}

void Connection::send_data_segments(MonotonicTime now) {
  rate_controller_.record_send_lateness(now - std::exchange(next_batch_time_, std::nullopt).value_or(now));
  const bool is_ground = options_.kind == LinkKind::kGround;
  if (is_ground && is_peer_overdue()) return;  // The peer has stalled, and its socket buffer is full.
  if (is_muted_ || now < rate_controller_.get_backlog_end_time()) return;
  while (pacer_.has_credit()) {
    const std::size_t size =
        layer_->write_data_segment(now, prepare_segment_buffer(path_.maximum_segment_bytes));
    if (size == 0) return;
    send_packet(now, get_segment_kind(), get_segment_prefix_bytes() + size);
    data_packet_bytes_ += size + kPacketOverheadBytes + options_.header_bytes;
    if (is_ground) schedule_.record_traffic(now);  // A report that follows the data reveals tail loss.
  }
  next_batch_time_ = pacer_.get_next_batch_time();
}

PacketKind Connection::get_segment_kind() const {
  return path_.has_feedback ? PacketKind::kSegment : PacketKind::kBlindSegment;
}

void Connection::send_feedback_packet(MonotonicTime now, PacketKind kind, std::size_t content_size) {
  if (is_muted_) return;
  status_.sent_feedback_bytes += content_size + kPacketOverheadBytes + options_.header_bytes;
  send_packet(now, kind, content_size);
}

void Connection::send_packet(MonotonicTime now, PacketKind kind, std::size_t content_size) {
  const std::size_t datagram_bytes = session_.send_packet(kind, content_size);
  status_.sent_bytes += datagram_bytes + options_.header_bytes;
  record_sent_datagram(now, datagram_bytes);
}

void Connection::record_sent_datagram(MonotonicTime now, std::size_t datagram_bytes) {
  const std::uint64_t packet_number = session_.get_next_packet_number() - 1;
  pacer_.consume_credit(datagram_bytes + options_.header_bytes);
  monitor_.record_sent_packet(now, packet_number, datagram_bytes + options_.header_bytes,
                              pacer_.get_unused_bytes());
  if (path_.has_feedback) mtu_.record_sent_packet(packet_number, datagram_bytes);
}

}  // namespace obt
