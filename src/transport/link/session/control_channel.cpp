#include "transport/link/session/control_channel.h"

#include "transport/link/link_layer.h"

namespace obt {
namespace {

constexpr std::size_t kLengthPrefixBytes = 3;  // Little-endian.
constexpr std::uint64_t kSendWindowBytes = kMebibyte;
constexpr std::uint64_t kReceiveWindowBytes =
    kSendWindowBytes + kLengthPrefixBytes + kMaximumControlMessageBytes;
constexpr std::size_t kMaximumAcknowledgedRanges = 24;
constexpr std::size_t kMaximumRepeatedBytes = 1000;
constexpr int kAcknowledgmentRepeatCount = 2;

}  // namespace

void ControlSender::add_message(ByteView message, MonotonicTime send_deadline) {
  OBT_CHECK(message.size() <= kMaximumControlMessageBytes);
  const std::uint64_t begin = stream_offset_ + stream_.size();
  for (std::size_t index = 0; index < kLengthPrefixBytes; ++index) {
    stream_.push_back(message.size() >> (8 * index));
  }
  stream_.insert(stream_.end(), message.begin(), message.end());
  const Range range{begin, stream_offset_ + stream_.size()};
  send_deadline_ = unsent_.empty() ? send_deadline : std::min(send_deadline_, send_deadline);
  unacknowledged_.add_range(range);
  unsent_.add_range(range);
}

Range ControlSender::get_sendable_range() const {
  if (unsent_.empty()) return {};
  return {unsent_.front().begin, std::min(unsent_.front().end, stream_offset_ + kSendWindowBytes)};
}

std::optional<ControlChunk> ControlSender::take_chunk(std::size_t maximum_bytes,
                                                      MonotonicTime retransmission_time) {
  Range range = get_sendable_range();
  range.end = std::min(range.end, range.begin + maximum_bytes);
  if (range.empty()) return std::nullopt;
  unsent_.remove_range(range);
  sent_chunks_.push_back({range, retransmission_time});
  const auto first = stream_.begin() + (range.begin - stream_offset_);
  return ControlChunk{range.begin, Bytes(first, first + range.size())};
}

void ControlSender::repeat_last_chunk(MonotonicTime send_deadline) {
  const Range range = sent_chunks_.back().range;
  if (!unsent_.empty() || range.end <= repeated_end_) return;
  unsent_.add_range({std::max(range.begin, std::exchange(repeated_end_, range.end)), range.end});
  send_deadline_ = send_deadline;
}

void ControlSender::repeat_unacknowledged_bytes() {
  if (stream_.size() <= kMaximumRepeatedBytes)
    unsent_.add_range({stream_offset_, stream_offset_ + stream_.size()});
}

void ControlSender::handle_acknowledgment(const IntervalSet& received) {
  unacknowledged_ -= received;
  unsent_ &= unacknowledged_;
  const std::uint64_t released_bytes =
      unacknowledged_.empty() ? stream_.size() : unacknowledged_.front().begin - stream_offset_;
  stream_.erase(stream_.begin(), stream_.begin() + released_bytes);
  stream_offset_ += released_bytes;
  std::erase_if(sent_chunks_, [&](const SentChunk& chunk) { return received.contains_range(chunk.range); });
}

void ControlSender::detect_losses(MonotonicTime now) {
  for (; !sent_chunks_.empty() && sent_chunks_.front().retransmission_time <= now; sent_chunks_.pop_front()) {
    unsent_ |= unacknowledged_ & sent_chunks_.front().range;
    send_deadline_ = now;
  }
}

MonotonicTime ControlSender::get_deadline() const {
  return std::min(get_sendable_range().empty() ? MonotonicTime::max() : send_deadline_,
                  sent_chunks_.empty() ? MonotonicTime::max() : sent_chunks_.front().retransmission_time);
}

void ControlReceiver::handle_chunk(const ControlChunk& chunk) {
  if (chunk.offset > stream_offset_ + kReceiveWindowBytes) {
    throw Error(ErrorCode::kMalformedData, "control chunk offset={} exceeds the window at stream_offset={}",
                chunk.offset, stream_offset_);
  }
  pending_acknowledgment_count_ = kAcknowledgmentRepeatCount;
  const Range range{std::max(chunk.offset, stream_offset_), chunk.offset + chunk.data.size()};
  if (range.empty()) return;
  stream_.resize(std::max(stream_.size(), range.end - stream_offset_));
  std::ranges::copy(ByteView(chunk.data).last(range.size()),
                    stream_.begin() + (range.begin - stream_offset_));
  received_.add_range(range);
}

std::optional<Bytes> ControlReceiver::take_message() {
  if (!received_.contains_range({stream_offset_, stream_offset_ + kLengthPrefixBytes})) return std::nullopt;
  std::size_t size = kLengthPrefixBytes;
  for (std::size_t index = 0; index < kLengthPrefixBytes; ++index) size += stream_[index] << (8 * index);
  if (!received_.contains_range({stream_offset_, stream_offset_ + size})) return std::nullopt;
  Bytes message(stream_.begin() + kLengthPrefixBytes, stream_.begin() + size);
  stream_.erase(stream_.begin(), stream_.begin() + size);
  stream_offset_ += size;
  return message;
}

std::optional<IntervalSet> ControlReceiver::take_acknowledgment() {
  if (pending_acknowledgment_count_ == 0) return std::nullopt;
  --pending_acknowledgment_count_;
  IntervalSet acknowledgment;
  for (const Range& range : received_) {
    if (acknowledgment.size() == kMaximumAcknowledgedRanges) break;
    acknowledgment.add_range(range);
  }
  return acknowledgment;
}

}  // namespace obt
