#include "transport/link/ltp/ltp_layer.h"

namespace obt {

using ltp::SegmentType;

LtpLayer::LtpLayer(const LtpOptions& options, RandomSource& random, ConvergenceHost& host)
    : options_(options),
      host_(host),
      sender_(options.engine_id, options.first_session_number, random, host, control_),
      receiver_(options.peer_engine_id, random, host, control_) {}

bool LtpLayer::handle_segment(MonotonicTime now, ByteView segment) {
  for (Decoder decoder(segment); !decoder.get_remaining().empty();) {
    dispatch_segment(now, ltp::read_segment(decoder));
  }
  return true;
}

// Reports and cancellations are acknowledged even if their session is unknown (sections 6.13 and 6.17).
void LtpLayer::dispatch_segment(MonotonicTime now, const ltp::Segment& segment) {
  const std::uint64_t originator =
      is_from_receiver(segment.type) ? options_.engine_id : options_.peer_engine_id;
  if (segment.originator != originator) {
    throw Error(ErrorCode::kMalformedData, "LTP segment has originator={}, expected {}", segment.originator,
                originator);
  }
  if (is_data(segment.type)) return receiver_.handle_data(now, segment);
  if (segment.type != SegmentType::kReport && !is_cancel(segment.type)) {
    return control_.handle_acknowledgment(segment);
  }
  control_.add_acknowledgment(segment);
  if (segment.type == SegmentType::kReport) {
    sender_.handle_report(segment);
  } else if (segment.type == SegmentType::kCancelFromReceiver) {
    sender_.handle_cancellation(segment.session_number);
  } else {
    receiver_.handle_cancellation(segment.session_number);
  }
}

std::size_t LtpLayer::write_feedback_segment(MonotonicTime now, MutableByteView segment,
                                             bool is_packet_shared) {
  return is_packet_shared ? 0 : control_.write_segment(now, host_.get_path_estimate(), segment);
}

std::size_t LtpLayer::write_data_segment(MonotonicTime now, MutableByteView segment) {
  return sender_.write_data_segment(
      now, segment.first(std::min(segment.size(), host_.get_path_estimate().preferred_segment_bytes)));
}

std::optional<MonotonicTime> LtpLayer::get_deadline() const {
  const MonotonicTime deadline =
      std::min({control_.get_deadline(), sender_.get_deadline(), receiver_.get_deadline()});
  return deadline == MonotonicTime::max() ? std::nullopt : std::optional(deadline);
}

void LtpLayer::handle_timeout(MonotonicTime now) {
  sender_.handle_timeout(now);
  receiver_.handle_timeout(now);
}

std::uint64_t compute_ltp_fragment_bytes(BitRate send_rate) {
  return std::clamp(compute_capacity_bytes(send_rate, 10ms), 16 * kKibibyte, kMebibyte);
}

}  // namespace obt
