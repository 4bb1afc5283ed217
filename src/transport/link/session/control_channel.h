// Ordered, exactly-once messages within one contact: a byte stream with selective acknowledgments.
#pragma once

#include <deque>

#include "transport/link/session/packet_format.h"

namespace obt {

class ControlSender {
 public:
  void add_message(ByteView message, MonotonicTime send_deadline);
  // Returns the lowest bytes that are unsent or whose acknowledgment is overdue.
  std::optional<ControlChunk> take_chunk(std::size_t maximum_bytes, MonotonicTime retransmission_time);
  // Sends the last chunk once more by send_deadline, unless it was a repetition or other bytes are waiting.
  void repeat_last_chunk(MonotonicTime send_deadline);
  void repeat_unacknowledged_bytes();  // With the next chunk, unless they would fill most of a packet.
  void handle_acknowledgment(const IntervalSet& received);
  void detect_losses(MonotonicTime now);
  // When take_chunk() or detect_losses() must be called next. MonotonicTime::max() if nothing is pending.
  MonotonicTime get_deadline() const;
  bool is_idle() const { return unacknowledged_.empty(); }

 private:
  struct SentChunk {
    Range range;
    MonotonicTime retransmission_time;
  };

  Range get_sendable_range() const;

  std::deque<std::uint8_t> stream_;  // Starts at stream_offset_, the lowest unacknowledged offset.
  std::uint64_t stream_offset_ = 0;
  IntervalSet unacknowledged_;
  IntervalSet unsent_;
  std::uint64_t repeated_end_ = 0;
  MonotonicTime send_deadline_ = MonotonicTime::max();
  std::deque<SentChunk> sent_chunks_;
};

class ControlReceiver {
 public:
  void handle_chunk(const ControlChunk& chunk);      // Throws kMalformedData.
  std::optional<Bytes> take_message();               // The next complete message.
  std::optional<IntervalSet> take_acknowledgment();  // nullopt unless a chunk arrived recently.

 private:
  std::deque<std::uint8_t> stream_;  // Starts at stream_offset_, the first undelivered message.
  std::uint64_t stream_offset_ = 0;
  IntervalSet received_;
  int pending_acknowledgment_count_ = 0;
};

}  // namespace obt
