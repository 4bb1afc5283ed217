#include "transport/link/ltp/block_sender.h"

namespace obt::ltp {
namespace {

// Session numbers are 1 to 2^32 - 1, as CCSDS 734.1-B-1 and ION require.
constexpr std::uint64_t kSessionNumberCount = UINT32_MAX;
// Enough for 50% loss in each direction. A silent contact closes long before a checkpoint reaches it.
constexpr int kMaximumAttemptCount = 60;

std::size_t write_segment(const Segment& segment, const EncodedBundle& bundle, MutableByteView output) {
  const std::size_t header_size = write_header(segment, output);
  bundle.copy_bytes(segment.range.begin, output.subspan(header_size, segment.range.size()));
  return header_size + segment.range.size();
}

}  // namespace

BlockSender::BlockSender(std::uint64_t engine_id, std::uint32_t first_session_number, RandomSource& random,
                         ConvergenceHost& host, ControlQueue& control)
    : engine_id_(engine_id),
      first_session_number_(std::max(first_session_number, 1U)),
      random_(random),
      host_(host),
      control_(control) {}

std::uint64_t BlockSender::allocate_session_number() {
  return 1 + (first_session_number_ - 1 + allocated_session_count_++) % kSessionNumberCount;
}

bool BlockSender::has_used_session_number(std::uint64_t session_number) const {
  return (session_number + kSessionNumberCount - first_session_number_) % kSessionNumberCount <
         allocated_session_count_;
}

std::size_t BlockSender::write_data_segment(MonotonicTime now, MutableByteView output) {
  if (const std::size_t size = write_queued_segment(now, retransmissions_, output)) return size;
  if (const std::size_t size = write_queued_segment(now, first_transmissions_, output)) return size;
  return open_session() ? write_queued_segment(now, first_transmissions_, output) : 0;
}

std::size_t BlockSender::write_unreliable_block(const EncodedBundle& bundle, MutableByteView output) {
  const Segment segment{.type = SegmentType::kEndOfRedBlock,
                        .originator = engine_id_,
                        .session_number = allocate_session_number(),
                        .checkpoint_serial = draw_initial_number(random_),
                        .range = {0, bundle.size()}};
  return get_header_size(segment) + bundle.size() > output.size() ? 0
                                                                  : write_segment(segment, bundle, output);
}

bool BlockSender::open_session() {
  if (open_bytes_ >= kSendWindowBytes || sessions_.size() >= kSendWindowSessionCount) return false;
  std::optional<OutboundBundle> outbound = host_.take_bundle();
  if (!outbound) return false;
  const Range block{0, outbound->bundle.size()};
  open_bytes_ += block.size();
  const auto session = sessions_.emplace(allocate_session_number(),
                                         Session{std::move(*outbound), draw_initial_number(random_)});
  add_transmission(session.first, {.unsent = block}, first_transmissions_);
  return true;
}

void BlockSender::add_transmission(Sessions::iterator session, Transmission transmission,
                                   std::deque<TransmissionId>& queue) {
  const std::uint64_t serial = session->second.next_checkpoint_serial++;
  session->second.transmissions.emplace(serial, std::move(transmission));
  queue.push_back({session->first, serial});
}

// Skips the entries of transmissions that ended while they were queued.
std::size_t BlockSender::write_queued_segment(MonotonicTime now, std::deque<TransmissionId>& queue,
                                              MutableByteView output) {
  for (; !queue.empty(); queue.pop_front()) {
    const TransmissionId id = queue.front();
    const auto session = sessions_.find(id.session_number);
    if (session == sessions_.end() || !session->second.transmissions.contains(id.checkpoint_serial)) continue;
    const EncodedBundle& bundle = session->second.outbound.bundle;
    Transmission& transmission = session->second.transmissions.at(id.checkpoint_serial);
    const Segment segment = cut_segment(id, transmission, bundle.size(), output.size());
    transmission.unsent.remove_range(segment.range);
    if (is_checkpoint(segment.type)) {  // Its timer starts when it leaves (section 6.2).
      queue.pop_front();
      transmission.checkpoint_range = segment.range;
      transmission.deadline = now + compute_timeout(host_.get_path_estimate(), ++transmission.attempt_count);
      // Jitter keeps repetitions from synchronizing with periodic loss.
      if (transmission.attempt_count > 2) transmission.deadline += random_.draw_value<std::uint8_t>() * 100us;
      deadlines_.add_deadline(id.session_number, transmission.deadline);
    }
    return write_segment(segment, bundle, output);
  }
  return 0;
}

Segment BlockSender::cut_segment(TransmissionId id, const Transmission& transmission, std::size_t block_bytes,
                                 std::size_t capacity) const {
  Segment segment{.originator = engine_id_,
                  .session_number = id.session_number,
                  .checkpoint_serial = id.checkpoint_serial,
                  .report_serial = transmission.report_serial,
                  .range = transmission.unsent.front()};
  Range& range = segment.range;
  if (transmission.unsent.size() == 1 && range.size() < capacity) {
    segment.type = range.end == block_bytes ? SegmentType::kEndOfRedBlock : SegmentType::kCheckpoint;
    if (get_header_size(segment) + range.size() <= capacity) return segment;
    segment.type = SegmentType::kRedData;
    --range.end;  // The checkpoint that follows must not be empty.
  }
  range.end = std::min(range.end, range.begin + capacity);  // Bounds the size of the length field.
  range.end = std::min(range.end, range.begin + capacity - get_header_size(segment));
  return segment;
}

// Section 6.13.
void BlockSender::handle_report(const Segment& report) {
  const auto entry = sessions_.find(report.session_number);
  if (entry == sessions_.end() || !entry->second.report_serials.insert(report.report_serial).second) return;
  Session& session = entry->second;
  const Range block{0, session.outbound.bundle.size()};
  session.claimed |= report.claims & block;
  if (session.claimed.contains_range(block)) return close_session(entry, BundleOutcome::kDelivered);
  if (session.report_serials.size() > kMaximumReportCount) {
    return cancel_session(entry, CancelReason::kRetransmissionLimit, BundleOutcome::kLost);
  }
  IntervalSet missing = (IntervalSet(report.range) & block) - session.claimed;
  for (const auto& [serial, transmission] : session.transmissions) {
    if (serial != report.checkpoint_serial) missing -= transmission.unsent;
  }
  if (!missing.empty()) add_transmission(entry, {std::move(missing), report.report_serial}, retransmissions_);
  // The last checkpoint keeps its timer: the parts of its report that name the gaps may all be lost.
  if (session.transmissions.size() > 1) session.transmissions.erase(report.checkpoint_serial);
}

void BlockSender::handle_cancellation(std::uint64_t session_number) {
  const auto session = sessions_.find(session_number);
  if (session != sessions_.end()) close_session(session, BundleOutcome::kLost);
}

void BlockSender::cancel_sessions() {
  while (!sessions_.empty()) {
    cancel_session(sessions_.begin(), CancelReason::kUserCancelled, BundleOutcome::kUnknown);
  }
}

void BlockSender::handle_timeout(MonotonicTime now) {
  while (const std::optional<std::uint64_t> session_number = deadlines_.take_expired_key(now)) {
    repeat_expired_checkpoints(now, sessions_.find(*session_number));
  }
}

// Section 6.7.
void BlockSender::repeat_expired_checkpoints(MonotonicTime now, Sessions::iterator session) {
  const PathEstimate& path = host_.get_path_estimate();
  for (auto& [serial, transmission] : session->second.transmissions) {
    if (transmission.deadline <= now && !path.has_feedback) {
      // A block that was sent blind waits for a second timeout, in case the contact is just opening.
      if (transmission.attempt_count > 1) return close_session(session, BundleOutcome::kUnknown);
      transmission.deadline = now + compute_timeout(path, ++transmission.attempt_count);
    } else if (transmission.deadline <= now) {
      if (transmission.attempt_count >= kMaximumAttemptCount) {
        return cancel_session(session, CancelReason::kRetransmissionLimit, BundleOutcome::kLost);
      }
      transmission.unsent = transmission.checkpoint_range;
      transmission.deadline = MonotonicTime::max();
      retransmissions_.push_front({session->first, serial});
    }
    deadlines_.add_deadline(session->first, transmission.deadline);
  }
}

void BlockSender::cancel_session(Sessions::iterator session, CancelReason reason, BundleOutcome outcome) {
  control_.add_request({.type = SegmentType::kCancelFromSender,
                        .originator = engine_id_,
                        .session_number = session->first,
                        .reason = reason});
  close_session(session, outcome);
}

void BlockSender::close_session(Sessions::iterator session, BundleOutcome outcome) {
  const std::uint64_t token = session->second.outbound.token;
  open_bytes_ -= session->second.outbound.bundle.size();
  deadlines_.remove_deadline(session->first);
  sessions_.erase(session);
  host_.handle_bundle_outcome(token, outcome);
}

}  // namespace obt::ltp
