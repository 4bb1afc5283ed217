#include "transport/link/ltp/control_queue.h"

namespace obt::ltp {
namespace {

constexpr std::size_t kMaximumQueuedCount = 2 * kSendWindowSessionCount;
// Control segments bypass the pacer, so early timeouts would congest a slow link (journal/ltp.md). The
// sender's repeated checkpoints, which are paced, recover a lost report sooner.
constexpr Duration kTimeoutMargin = 1s;
constexpr int kMaximumControlAttemptCount = 10;

SegmentType get_acknowledgment_type(const Segment& request) {
  return static_cast<SegmentType>(static_cast<int>(request.type) + 1);
}

}  // namespace

void ControlQueue::add_request(const Segment& request) {
  if (requests_.size() == kMaximumQueuedCount) return;
  const RequestKey key{get_acknowledgment_type(request), request.session_number, request.report_serial};
  if (requests_.try_emplace(key, Request{request}).second) deadlines_.add_deadline(key, MonotonicTime{});
}

void ControlQueue::add_acknowledgment(const Segment& request) {
  if (acknowledgments_.size() == kMaximumQueuedCount) return;
  acknowledgments_.push_back({.type = get_acknowledgment_type(request),
                              .originator = request.originator,
                              .session_number = request.session_number,
                              .report_serial = request.report_serial});
}

void ControlQueue::handle_acknowledgment(const Segment& acknowledgment) {
  remove_request({acknowledgment.type, acknowledgment.session_number, acknowledgment.report_serial});
}

bool ControlQueue::repeat_report(std::uint64_t session_number, std::uint64_t report_serial) {
  const auto request = requests_.find({SegmentType::kReportAcknowledgment, session_number, report_serial});
  if (request == requests_.end()) return false;
  deadlines_.add_deadline(request->first, request->second.earliest_repeat_time);
  return true;
}

void ControlQueue::remove_report(std::uint64_t session_number, std::uint64_t report_serial) {
  remove_request({SegmentType::kReportAcknowledgment, session_number, report_serial});
}

void ControlQueue::remove_request(const RequestKey& key) {
  requests_.erase(key);
  deadlines_.remove_deadline(key);
}

std::size_t ControlQueue::write_segment(MonotonicTime now, const PathEstimate& path, MutableByteView output) {
  if (!acknowledgments_.empty()) {
    const std::size_t size = write_header(acknowledgments_.front(), output);
    acknowledgments_.pop_front();
    return size;
  }
  const std::optional<RequestKey> key = deadlines_.take_expired_key(now);
  if (!key) return 0;
  Request& request = requests_.at(*key);
  if (get_header_size(request.segment) > output.size()) {
    requests_.erase(*key);  // The MTU has decreased. The repeated checkpoint will get smaller reports.
    return 0;
  }
  const std::size_t size = write_header(request.segment, output);
  if (++request.attempt_count < kMaximumControlAttemptCount) {
    request.earliest_repeat_time = now + path.round_trip_time / 2;
    deadlines_.add_deadline(*key, now + (kTimeoutMargin + compute_timeout(path, 1)) * request.attempt_count);
  } else {
    requests_.erase(*key);
  }
  return size;
}

}  // namespace obt::ltp
