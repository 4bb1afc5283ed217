#include "transport/link/tcp/tcp_contact.h"

#include <bit>

#include "base/wire/tagged_encoding.h"

namespace obt {
namespace {

constexpr std::array<Duration, 3> kStatusIntervals = {8s, 500ms, 100ms};  // By ContactUse.
constexpr Duration kSilenceMargin = 900ms;  // Beyond that interval. It covers two retransmission timeouts.
constexpr Duration kMaximumRoundTripMargin = 3s;
constexpr Duration kUseDuration = 1s;  // After the last traffic.
constexpr Duration kAcknowledgmentInterval = 10ms;
constexpr Duration kOverloadPollInterval = 10ms;
constexpr Duration kReceiveRateInterval = 250ms;

// The socket's unsent bytes outlast a stall of this thread, but a control message waits behind them.
constexpr Duration kUnsentDuration = 40ms;
constexpr std::size_t kMinimumUnsentBytes = 16 * kKibibyte;
constexpr std::size_t kMaximumUnsentBytes = 4 * kMebibyte;
constexpr Duration kBundleDuration = 50ms;
constexpr std::uint64_t kMaximumTurnBytes = kMebibyte;

struct StatusRecord {
  std::uint64_t received_offset = 0;
  std::uint32_t hold_microseconds = 0;  // Since the record that ends there arrived.
  ContactDemand demand;

  OBT_FIELDS(received_offset, hold_microseconds, demand)
};

}  // namespace

TcpContact::TcpContact(EventLoop& loop, LinkSetClient& client, LinkStatus& status,
                       std::unique_ptr<RecordStream> stream, DeliveryEstimator estimator,
                       TransportMonitor& transport)
    : loop_(loop),
      client_(client),
      status_(status),
      stream_(std::move(stream)),
      estimator_(std::move(estimator)),
      transport_(transport) {
  update_rates();
}

void TcpContact::add_control_message(ByteView message) {
  stream_->append_record(StreamRecordType::kControlMessage, message);
  message_time_ = loop_.get_time();
}

MonotonicTime TcpContact::exchange_records(MonotonicTime requested_until, bool is_permanent) {
  const bool has_received_all = receive_records();
  update_demand(requested_until, is_permanent);
  update_rates();
  const MonotonicTime now = loop_.get_time();
  transport_.poll_socket(now, stream_->get_socket());
  if (demand_ == ContactDemand{} && peer_demand_ == ContactDemand{})
    throw Error(ErrorCode::kUnavailable, "the contact is unused");
  if (now >= get_timeout_time()) throw Error(ErrorCode::kUnavailable, "the peer is silent");
  if (now >= get_status_time()) append_status();
  const bool has_sent_all = send_bundles();

  if (!has_received_all || !has_sent_all ||
      (has_outstanding_bundles() && demand_.use != ContactUse::kBundles))
    return now;
  if (client_.is_overloaded()) return now + kOverloadPollInterval;
  return std::min(get_status_time(), get_timeout_time());
}

void TcpContact::finish_bundles() {
  for (const SentBundle& sent : sent_bundles_)
    client_.handle_bundle_outcome(status_.peer, sent.token, BundleOutcome::kUnknown);
  if (outbound_) client_.handle_bundle_outcome(status_.peer, outbound_->token, BundleOutcome::kUnknown);
  if (inbound_offset_ > 0) client_.handle_partial_bundle(status_.peer, {inbound_, Range{0, inbound_offset_}});
}

bool TcpContact::receive_records() {
  if (client_.is_overloaded()) {
    silence_start_time_ = loop_.get_time();
    return true;
  }
  const std::uint64_t end_offset = stream_->get_taken_offset() + kMaximumTurnBytes;
  while (const std::optional<RecordHeader> header = stream_->receive_header()) {
    handle_record(*header);
    status_.last_heard_time = record_time_ = loop_.get_time();
    if (stream_->get_taken_offset() >= end_offset) return false;
  }
  return true;
}

void TcpContact::handle_record(RecordHeader header) {
  if (header.type == StreamRecordType::kBundleData) return handle_bundle_data(header.size_bytes);
  const Bytes content = stream_->take_content(header);
  if (header.type == StreamRecordType::kStatus) return handle_status(content);
  if (header.type == StreamRecordType::kControlMessage)
    return client_.handle_control_message(status_.peer, content);
  if (header.type != StreamRecordType::kBundleStart) return;
  const auto size_bytes = decode_value<std::uint64_t>(content);
  if (!inbound_.empty() || size_bytes > kMaximumBundleBytes) {
    throw Error(ErrorCode::kMalformedData, "a bundle of size_bytes={} is too large or interrupts another",
                size_bytes);
  }
  inbound_ = allocate_bundle_buffer(size_bytes);
}

void TcpContact::handle_status(ByteView content) {
  const auto status = decode_tagged<StatusRecord>(content);
  if (status.received_offset > stream_->get_appended_offset()) {
    throw Error(ErrorCode::kMalformedData, "received_offset={} was never sent", status.received_offset);
  }
  peer_demand_ = status.demand;
  estimator_.record_acknowledgment(loop_.get_time(), status.received_offset, status.hold_microseconds * 1us);
  for (; !sent_bundles_.empty() && sent_bundles_.front().end_offset <= status.received_offset;
       sent_bundles_.pop_front()) {
    client_.handle_bundle_outcome(status_.peer, sent_bundles_.front().token, BundleOutcome::kDelivered);
  }
}

void TcpContact::handle_bundle_data(std::size_t size_bytes) {
  if (size_bytes == 0 || size_bytes > inbound_.size() - inbound_offset_) {
    throw Error(ErrorCode::kMalformedData, "a record of size_bytes={} does not fit its bundle", size_bytes);
  }
  stream_->take_content(inbound_.get_view().subspan(inbound_offset_, size_bytes));
  inbound_offset_ += size_bytes;
  rate_bytes_ += size_bytes;
  is_acknowledgment_due_ = true;
  if (inbound_offset_ < inbound_.size()) return;
  inbound_offset_ = 0;
  client_.handle_bundle(status_.peer, std::exchange(inbound_, {}));
}

bool TcpContact::send_bundles() {
  const std::uint64_t start_offset = stream_->get_appended_offset();
  while (stream_->flush_output()) {
    if (stream_->get_appended_offset() >= start_offset + kMaximumTurnBytes) return false;
    while (stream_->get_unflushed_bytes() < get_record_bytes() && append_bundle_record()) {
    }
    if (stream_->get_unflushed_bytes() == 0) {
      estimator_.record_idle();
      break;
    }
    estimator_.record_sent(loop_.get_time(), stream_->get_appended_offset());
  }
  return true;
}

bool TcpContact::append_bundle_record() {
  if (!outbound_) {
    if (std::exchange(may_have_bundle_, false)) outbound_ = client_.take_bundle(status_.peer);
    if (!outbound_) return false;
    may_have_bundle_ = true;
    outbound_offset_ = 0;
    stream_->append_record(StreamRecordType::kBundleStart,
                           encode_value<std::uint64_t>(outbound_->bundle.size()));
  }
  const std::size_t size_bytes = std::min(get_record_bytes(), outbound_->bundle.size() - outbound_offset_);
  stream_->append_record({StreamRecordType::kBundleData, size_bytes}, [this](MutableByteView content) {
    outbound_->bundle.copy_bytes(outbound_offset_, content);
  });
  outbound_offset_ += size_bytes;
  if (outbound_offset_ == outbound_->bundle.size()) {
    sent_bundles_.push_back({outbound_->token, stream_->get_appended_offset()});
    outbound_.reset();
  }
  return true;
}

void TcpContact::update_demand(MonotonicTime requested_until, bool is_permanent) {
  const MonotonicTime now = loop_.get_time();
  if (has_outstanding_bundles()) bundle_time_ = now;
  if (stream_->get_unflushed_bytes() > 0) message_time_ = now;
  const Duration previous_interval = get_status_interval();
  demand_ = {ContactUse::kNone, is_permanent};
  if (now < std::max(requested_until, message_time_ + kUseDuration)) demand_.use = ContactUse::kMessages;
  if (now < bundle_time_ + kUseDuration) demand_.use = ContactUse::kBundles;
  if (get_status_interval() < previous_interval) silence_start_time_ = now;
}

Duration TcpContact::get_status_interval() const {
  return kStatusIntervals[static_cast<std::size_t>(std::max(demand_.use, peer_demand_.use))];
}

// All contacts use the same multiples of an interval, so that one wake-up serves them.
MonotonicTime TcpContact::get_status_time() const {
  if (announced_demand_ != demand_) return MonotonicTime::min();
  if (is_acknowledgment_due_) return last_status_time_ + kAcknowledgmentInterval;
  const Duration interval = get_status_interval();
  return last_status_time_ - last_status_time_.time_since_epoch() % interval + interval;
}

MonotonicTime TcpContact::get_timeout_time() const {
  return std::max({stream_->get_heard_time(), transport_.get_segment_arrival_time(), silence_start_time_}) +
         get_status_interval() + kSilenceMargin +
         std::min(2 * status_.round_trip_time, kMaximumRoundTripMargin);
}

void TcpContact::append_status() {
  last_status_time_ = loop_.get_time();
  announced_demand_ = demand_;
  is_acknowledgment_due_ = false;
  const auto hold_microseconds = static_cast<std::uint32_t>((last_status_time_ - record_time_) / 1us);
  stream_->append_record(StreamRecordType::kStatus, encode_tagged(StatusRecord{stream_->get_taken_offset(),
                                                                               hold_microseconds, demand_}));
}

void TcpContact::update_rates() {
  status_.send_rate = estimator_.get_rate();
  status_.round_trip_time = std::max(estimator_.get_round_trip(), transport_.get_round_trip());
  status_.preferred_fragment_bytes =
      std::min(compute_capacity_bytes(status_.send_rate, kBundleDuration), kMaximumFragmentBytes);
  const std::size_t limit_bytes = std::bit_floor(std::clamp<std::size_t>(
      compute_capacity_bytes(status_.send_rate, kUnsentDuration), kMinimumUnsentBytes, kMaximumUnsentBytes));
  if (std::exchange(unsent_limit_bytes_, limit_bytes) != limit_bytes)
    stream_->get_socket().set_unsent_limit(limit_bytes);

  const Duration duration = loop_.get_time() - rate_start_time_;
  if (duration < kReceiveRateInterval) return;
  status_.receive_rate = {
      static_cast<std::uint64_t>(8.0 * std::exchange(rate_bytes_, 0) / to_seconds(duration))};
  rate_start_time_ += duration;
  if (status_.receive_rate == BitRate{} && demand_.use != ContactUse::kBundles) stream_->release_buffers();
}

}  // namespace obt
