#include "transport/link/ltp/block_receiver.h"

namespace obt::ltp {
namespace {

constexpr std::size_t kMaximumAllocatedBytes = kSendWindowBytes + 2 * kMaximumBundleBytes;
constexpr std::size_t kClosedSessionCount = 2 * kSendWindowSessionCount;
// Bounds the memory of a session's ranges by a fraction of its buffer.
constexpr std::size_t kMinimumBytesPerRange = 64;
constexpr Duration kIdleTimeout = 20s;
constexpr Duration kReorderingDelay = 2ms;  // Data that a checkpoint overtook may still arrive.

}  // namespace

void BlockReceiver::handle_data(MonotonicTime now, const Segment& segment) {
  auto entry = sessions_.find(segment.session_number);
  if (entry == sessions_.end()) {
    if (closed_sessions_.contains(segment.session_number)) {
      if (is_checkpoint(segment.type)) answer_closed_session(segment);
      return;
    }
    entry = sessions_.emplace(segment.session_number, Session{draw_initial_number(random_)}).first;
    deadlines_.add_deadline(entry->first, now + kIdleTimeout);
  }
  Session& session = entry->second;
  session.last_arrival_time = now;
  if (segment.client_service != kBundleProtocolService)
    return cancel_session(entry, CancelReason::kUnreachable);
  if (!store_data(session, segment)) return cancel_session(entry, CancelReason::kSystemError);
  // Any segment can complete the block, not only a checkpoint.
  if (session.block_bytes && session.received.contains_range({0, *session.block_bytes})) {
    return deliver_block(entry, segment);
  }
  if (session.reports.size() + session.held_checkpoints.size() > kMaximumReportCount) {
    return cancel_session(entry, CancelReason::kRetransmissionLimit);
  }
  if (is_checkpoint(segment.type)) hold_checkpoint(now, session, segment);
  evict_sessions();
}

bool BlockReceiver::store_data(Session& session, const Segment& segment) {
  const bool has_green_part =
      segment.type == SegmentType::kEndOfRedPart || segment.type >= SegmentType::kGreenData;
  const std::uint64_t end = segment.range.end;
  if (has_green_part || end > session.block_bytes.value_or(kMaximumBundleBytes)) return false;
  const std::size_t capacity = session.buffer.size();
  if (segment.type == SegmentType::kEndOfRedBlock) {
    if (!session.received.empty() && session.received.back().end > end) return false;
    if (!session.block_bytes) session.block_bytes = recent_block_bytes_ = end;
    if (capacity < end || capacity > end + end / 4) resize_buffer(session, end);
  } else if (capacity < end) {
    // The margin covers bundle headers that differ by a few bytes.
    const std::size_t estimate = std::max(recent_block_bytes_ + kKibibyte, 2 * end);
    resize_buffer(session, std::min(estimate, kMaximumBundleBytes));
  }
  std::copy_n(segment.data.data(), segment.data.size(), session.buffer.data() + segment.range.begin);
  session.received.add_range(segment.range);
  return session.received.size() <= 2 + session.buffer.size() / kMinimumBytesPerRange;
}

void BlockReceiver::resize_buffer(Session& session, std::size_t capacity) {
  const Buffer previous = std::exchange(session.buffer, Buffer::allocate(capacity));
  for (const Range range : session.received) {
    std::copy_n(previous.data() + range.begin, range.size(), session.buffer.data() + range.begin);
  }
  allocated_bytes_ = allocated_bytes_ - previous.size() + capacity;
}

// Section 6.11 gives the bounds.
void BlockReceiver::hold_checkpoint(MonotonicTime now, Session& session, const Segment& checkpoint) {
  bool is_repeated = false;  // Section 6.8.
  for (const auto& [serial, report] : session.reports) {
    if (report.checkpoint_serial == checkpoint.checkpoint_serial) {
      is_repeated |= control_.repeat_report(checkpoint.session_number, serial);
    }
  }
  if (is_repeated) return;
  Range scope{0, checkpoint.range.end};
  if (const auto report = session.reports.find(checkpoint.report_serial); report != session.reports.end()) {
    scope.begin = std::min(report->second.lower_bound, checkpoint.range.begin);
  } else if (session.primary_upper_bound < scope.end) {
    scope.begin = std::exchange(session.primary_upper_bound, scope.end);
  }
  session.held_checkpoints.emplace(checkpoint.checkpoint_serial,
                                   HeldCheckpoint{scope, now + kReorderingDelay});
  deadlines_.add_deadline(checkpoint.session_number, now + kReorderingDelay);
}

// `scope` ends with the checkpoint's own data, so every report has a claim and ends with one.
void BlockReceiver::issue_reports(Sessions::iterator entry, std::uint64_t checkpoint_serial, Range scope) {
  Session& session = entry->second;
  const std::size_t capacity = host_.get_path_estimate().maximum_segment_bytes;
  const IntervalSet claims = session.received & scope;
  for (auto claim = claims.begin(); claim != claims.end();) {
    Segment report{.type = SegmentType::kReport,
                   .originator = peer_engine_id_,
                   .session_number = entry->first,
                   .checkpoint_serial = checkpoint_serial,
                   .report_serial = session.next_report_serial++,
                   .range = scope};
    std::size_t size = get_header_size(report) + 1;  // The claim count can grow by a byte.
    for (; claim != claims.end(); ++claim) {
      size += get_sdnv_size(claim->begin - scope.begin) + get_sdnv_size(claim->size());
      if (size > capacity) break;
      report.claims.add_range(*claim);
    }
    scope.begin = report.range.end = report.claims.back().end;
    session.reports[report.report_serial] = {checkpoint_serial, report.range.begin};
    control_.add_request(report);
  }
}

void BlockReceiver::deliver_block(Sessions::iterator entry, const Segment& last_segment) {
  const Buffer block = entry->second.buffer.get_slice(0, *entry->second.block_bytes);
  close_session(entry, {.delivered_bytes = static_cast<std::uint32_t>(block.size())});
  answer_closed_session(last_segment);
  host_.handle_bundle(block);
}

// One claim of the whole block supersedes every earlier report.
void BlockReceiver::answer_closed_session(const Segment& segment) {
  ClosedSession& session = closed_sessions_.at(segment.session_number);
  if (session.cancel_reason) return send_cancellation(segment.session_number, *session.cancel_reason);
  if (session.delivered_bytes == 0) return;
  if (control_.repeat_report(segment.session_number, session.report_serial)) return;
  const Range block{0, session.delivered_bytes};
  control_.add_request({.type = SegmentType::kReport,
                        .originator = peer_engine_id_,
                        .session_number = segment.session_number,
                        .checkpoint_serial = segment.checkpoint_serial,
                        .report_serial = ++session.report_serial,
                        .range = block,
                        .claims = block});
}

// Section 6.19: the timer of a delivered block's last report stops too.
void BlockReceiver::handle_cancellation(std::uint64_t session_number) {
  if (const auto entry = sessions_.find(session_number); entry != sessions_.end()) close_session(entry, {});
  if (const auto entry = closed_sessions_.find(session_number); entry != closed_sessions_.end())
    control_.remove_report(session_number, entry->second.report_serial);
}

void BlockReceiver::handle_timeout(MonotonicTime now) {
  while (const std::optional<std::uint64_t> session_number = deadlines_.take_expired_key(now)) {
    check_timers(now, sessions_.find(*session_number));
  }
}

void BlockReceiver::check_timers(MonotonicTime now, Sessions::iterator entry) {
  const MonotonicTime idle_deadline = entry->second.last_arrival_time + kIdleTimeout;
  if (idle_deadline <= now) return cancel_session(entry, CancelReason::kRetransmissionLimit);
  deadlines_.add_deadline(entry->first, idle_deadline);
  for (const auto& [serial, checkpoint] : std::exchange(entry->second.held_checkpoints, {})) {
    if (checkpoint.report_time <= now) {
      issue_reports(entry, serial, checkpoint.scope);
    } else {
      entry->second.held_checkpoints.emplace(serial, checkpoint);
      deadlines_.add_deadline(entry->first, checkpoint.report_time);
    }
  }
}

// Senders number their sessions upward, so the first is the oldest.
void BlockReceiver::evict_sessions() {
  while (allocated_bytes_ > kMaximumAllocatedBytes || sessions_.size() > kSendWindowSessionCount) {
    cancel_session(sessions_.begin(), CancelReason::kSystemError);
  }
}

void BlockReceiver::cancel_session(Sessions::iterator entry, CancelReason reason) {
  send_cancellation(entry->first, reason);
  close_session(entry, {.cancel_reason = reason});
}

void BlockReceiver::send_cancellation(std::uint64_t session_number, CancelReason reason) {
  control_.add_request({.type = SegmentType::kCancelFromReceiver,
                        .originator = peer_engine_id_,
                        .session_number = session_number,
                        .reason = reason});
}

void BlockReceiver::close_session(Sessions::iterator entry, ClosedSession outcome) {
  const auto& [session_number, session] = *entry;
  for (const auto& [serial, report] : session.reports) control_.remove_report(session_number, serial);
  outcome.report_serial = session.next_report_serial - 1;
  closed_sessions_[session_number] = outcome;
  closing_order_.push_back(session_number);
  if (closing_order_.size() > kClosedSessionCount) {
    closed_sessions_.erase(closing_order_.front());
    closing_order_.pop_front();
  }
  allocated_bytes_ -= session.buffer.size();
  deadlines_.remove_deadline(session_number);
  sessions_.erase(entry);
}

}  // namespace obt::ltp
