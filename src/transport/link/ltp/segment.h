// The segments of the Licklider Transmission Protocol and their codec (RFC 5326 section 3).
#pragma once

#include "base/core/interval_set.h"
#include "base/wire/serialization.h"

namespace obt::ltp {

inline constexpr std::uint64_t kBundleProtocolService = 1;  // RFC 7116 section 3.1.3.

enum class SegmentType : std::uint8_t {
  kRedData = 0,
  kCheckpoint = 1,
  kEndOfRedPart = 2,
  kEndOfRedBlock = 3,
  kGreenData = 4,
  kEndOfGreenBlock = 7,
  kReport = 8,
  kReportAcknowledgment = 9,
  kCancelFromSender = 12,
  kCancelAcknowledgmentToSender = 13,
  kCancelFromReceiver = 14,
  kCancelAcknowledgmentToReceiver = 15,
};

enum class CancelReason : std::uint8_t {
  kUserCancelled,
  kUnreachable,
  kRetransmissionLimit,
  kMiscolored,
  kSystemError,
  kCycleLimit,
};

constexpr bool is_data(SegmentType type) { return type < SegmentType::kReport; }
constexpr bool is_checkpoint(SegmentType type) {
  return type >= SegmentType::kCheckpoint && type <= SegmentType::kEndOfRedBlock;
}
constexpr bool is_cancel(SegmentType type) {
  return type == SegmentType::kCancelFromSender || type == SegmentType::kCancelFromReceiver;
}
constexpr bool is_from_receiver(SegmentType type) {
  return type == SegmentType::kReport || type == SegmentType::kCancelAcknowledgmentToSender ||
         type == SegmentType::kCancelFromReceiver;
}

struct Segment {
  SegmentType type = SegmentType::kRedData;
  std::uint64_t originator = 0;  // The engine that sends the block, in both directions.
  std::uint64_t session_number = 0;

  std::uint64_t client_service = kBundleProtocolService;  // Data.
  std::uint64_t checkpoint_serial = 0;                    // Checkpoints and reports.
  std::uint64_t report_serial = 0;                        // Checkpoints, reports and their acknowledgments.
  Range range;                                            // Of the data, or the bounds of a report.
  ByteView data;                                          // Set by read_segment(). Not owned.
  IntervalSet claims;                                     // Reports. Offsets count from the block's start.
  CancelReason reason = CancelReason::kUserCancelled;
};

std::size_t get_sdnv_size(std::uint64_t value);
// The header is all of a segment but its client service data, which the caller appends.
std::size_t get_header_size(const Segment& segment);
std::size_t write_header(const Segment& segment, MutableByteView output);  // Returns its size.
// Consumes one segment and ignores its extensions. Throws kMalformedData.
Segment read_segment(Decoder& decoder);

}  // namespace obt::ltp
