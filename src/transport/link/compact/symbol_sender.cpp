#include "transport/link/compact/symbol_sender.h"

#include <cmath>

namespace obt {
namespace {

constexpr double kMinimumBlindLossFraction = 0.08;
constexpr double kNegligibleLossFraction = 0.0005;
constexpr std::size_t kInterleavedBlockCount = 16;
constexpr std::uint64_t kMinimumFinalCodingBytes = 15 * kKibibyte;
constexpr std::uint64_t kMinimumBacklogCodingBytes = 4 * kMebibyte;
// In standard deviations of a block's losses.
constexpr double kBlindMargin = 2.2;
constexpr double kContactEndMargin = 1.5;
constexpr double kShortReportMargin = 1.5;
constexpr double kBacklogEndMargin = 3.5;
constexpr double kUngrantedMargin = 1;
constexpr double kMaximumSharedLossFraction =
    0.12;                             // More is mostly overflow, which repair symbols increase.
constexpr Duration kIdleDelay = 5ms;  // A shorter gap between bundles is not the end of the data.
// Blind bundles stay this long, so that they continue by selective repeat if the station turns out to answer.
constexpr Duration kBlindRetentionDuration = 150ms;
constexpr std::size_t kBlindRetentionBytes = 12 * kMebibyte;
constexpr std::uint64_t kMaximumDetachedRunLength = 256;  // Copying a longer lost run would free no memory.
constexpr std::uint64_t kFloorAnnouncementStep = 512;
constexpr int kFinalFloorAnnouncementCount = 3;
// Above it, coding takes more CPU time than sending does, and would delay the data that it is to speed up.
constexpr BitRate kMaximumOptionalCodingRate = BitRate::from_mbps(5000);
constexpr double kReportLinkShare = 0.7;
constexpr double kReportHeaderBitsPerSecond = 5000;

}  // namespace

// A report takes the entropy of the loss for each packet.
bool can_peer_report_losses(const PathEstimate& path) {
  if (path.peer_send_rate == BitRate{} || path.peer_send_rate >= kMaximumAnnouncedRate) return true;
  const double loss = std::clamp(path.loss_fraction, kNegligibleLossFraction, 0.5);
  const double bits_per_packet = -loss * std::log2(loss) - (1 - loss) * std::log2(1 - loss);
  const double packets_per_second = path.send_rate.bits_per_second / 8.0 / path.preferred_segment_bytes;
  return bits_per_packet * packets_per_second <
         kReportLinkShare * std::max(path.peer_send_rate.bits_per_second - kReportHeaderBitsPerSecond,
                                     path.peer_send_rate.bits_per_second / 4.0);
}

std::size_t SymbolSender::write_segment(MonotonicTime now, std::uint64_t packet_number,
                                        MutableByteView segment) {
  if (std::exchange(segment_bytes_, segment.size()) > segment.size()) {  // Existing symbols exceed the MTU.
    stream_.abandon_all_bundles();
    repairs_.discard_segments();
  }
  if (!path_.has_feedback && !repairs_.has_segments()) abandon_old_blind_bundles(now);
  if (const std::optional<CodingPolicy> policy = update_continuous_coding(now)) {
    encode_due_group(now, *policy);
    if (repairs_.has_segments()) return repairs_.write_segment(segment);
  }
  const std::size_t size = write_source_symbol(now, packet_number, segment);
  return size > 0 ? size : write_idle_repair(now, segment);
}

std::size_t SymbolSender::write_source_symbol(MonotonicTime now, std::uint64_t packet_number,
                                              MutableByteView segment) {
  const MutableByteView payload = segment.subspan(kSegmentHeaderBytes);
  while (!lost_symbols_.empty() && !stream_.is_symbol_outstanding(lost_symbols_.top())) lost_symbols_.pop();
  std::optional<std::uint64_t> index;
  if (lost_symbols_.empty()) {
    index = stream_.write_new_symbol(payload);
    if (!index) return 0;
    new_symbol_time_ = now;
  } else {
    index = lost_symbols_.top();
    lost_symbols_.pop();
    stream_.rewrite_symbol(*index, payload);
  }
  write_segment_header(stream_.get_symbol_kind(*index), *index, segment);
  transmissions_.push_back({packet_number, *index, now});
  ++uncoded_count_;
  return kSegmentHeaderBytes + stream_.get_symbol_size(*index);
}

// Every symbol is coded while blind, while the peer cannot report each loss, and in the last round trip
// before the planned end of the contact or the end of the backlog.
std::optional<SymbolSender::CodingPolicy> SymbolSender::update_continuous_coding(MonotonicTime now) {
  if (!path_.has_feedback) {
    // Groups shrink toward the planned end, so that the last repair symbols still get through.
    const Duration remaining_duration = path_.planned_end_time.value_or(now + 1s) - now;
    return CodingPolicy{{std::max(path_.loss_fraction, kMinimumBlindLossFraction), kBlindMargin},
                        kInterleavedBlockCount,
                        std::clamp<Duration>(3 * remaining_duration, 10ms, 800ms)};
  }
  const Duration repair_delay = path_.round_trip_time + path_.report_interval;
  const bool is_contact_ending =
      path_.planned_end_time && now < *path_.planned_end_time &&
      now >= *path_.planned_end_time - repair_delay * 5 / 4 &&
      compute_capacity_bytes(path_.send_rate, repair_delay) >= kMinimumFinalCodingBytes;
  const bool shortens_reports = uses_erasure_coding_ && !can_peer_report_losses(path_);
  const bool saves_round_trip =
      path_.send_rate <= kMaximumOptionalCodingRate && (is_contact_ending || is_backlog_ending(repair_delay));
  if ((!shortens_reports && !saves_round_trip) || path_.loss_fraction < kNegligibleLossFraction) {
    is_coding_ = false;
    return std::nullopt;
  }
  // Earlier symbols are coded only if they are repeated.
  if (!std::exchange(is_coding_, true)) uncoded_count_ = 0;
  if (shortens_reports)
    return CodingPolicy{{path_.loss_fraction, kShortReportMargin}, 1, repair_delay / 3, true};
  return CodingPolicy{
      {path_.loss_fraction, is_contact_ending ? kContactEndMargin : kBacklogEndMargin}, 2, repair_delay / 3};
}

// On a fast link, repair symbols after the last byte would complete more data at once than the receiver can
// store in a few milliseconds. That does not apply to a backlog that was always shorter than repair_delay.
bool SymbolSender::is_backlog_ending(Duration repair_delay) const {
  const std::uint64_t following_bytes = stream_.get_following_bytes().value_or(0);
  if (!uses_erasure_coding_ || following_bytes == 0) return false;
  const std::uint64_t window_bytes = compute_capacity_bytes(path_.send_rate, repair_delay);
  return window_bytes >= kMinimumBacklogCodingBytes && following_bytes <= window_bytes * 5 / 4 &&
         (is_coding_ || following_bytes >= window_bytes);
}

void SymbolSender::encode_due_group(MonotonicTime now, const CodingPolicy& policy) {
  if (uncoded_count_ == 0 || repairs_.has_segments()) return;
  const std::size_t full_count = policy.group_block_count * policy.strength.get_maximum_source_count();
  const auto first = transmissions_.end() - uncoded_count_;
  if (uncoded_count_ < full_count && now < first->time + policy.maximum_group_duration) return;

  const std::size_t count = std::min(uncoded_count_, full_count);
  std::vector<std::uint64_t> indexes;
  std::for_each_n(first, count, [&](const Transmission& transmission) {
    if ((policy.shortens_reports || !transmission.is_reported) &&
        stream_.is_symbol_outstanding(transmission.symbol_index)) {
      indexes.push_back(transmission.symbol_index);
    }
  });
  // The range includes the packets since the previous transmission, which carried no symbol.
  const Range packet_numbers{
      first == transmissions_.begin() ? first->packet_number : first[-1].packet_number + 1,
      first[count - 1].packet_number + 1};
  uncoded_count_ -= count;
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  repairs_.encode_group(indexes, policy.strength, segment_bytes_,
                        policy.shortens_reports ? packet_numbers : Range{});
}

// On a shared bottleneck, repair symbols displace the data of other contacts.
RepairStrength SymbolSender::select_idle_strength() const {
  const double margin = path_.has_share ? kBacklogEndMargin : kUngrantedMargin;
  if (!path_.has_feedback) return {std::max(path_.loss_fraction, kMinimumBlindLossFraction), margin};
  return {std::min(path_.loss_fraction, path_.is_shared ? kMaximumSharedLossFraction : 1), margin};
}

// With nothing else to send, repair symbols save the round trips of the last retransmissions.
std::size_t SymbolSender::write_idle_repair(MonotonicTime now, MutableByteView segment) {
  const RepairStrength strength = select_idle_strength();
  if (!uses_erasure_coding_ || strength.loss_fraction < kNegligibleLossFraction) return 0;
  if (path_.has_feedback && path_.send_rate > kMaximumOptionalCodingRate) return 0;
  if (now < new_symbol_time_ + kIdleDelay) {
    repairs_.discard_segments();
    poll_time_ = new_symbol_time_ + kIdleDelay;
    return 0;
  }
  encode_due_group(now, {strength, kInterleavedBlockCount, 0s});
  if (!path_.has_feedback && !transmissions_.empty()) poll_time_ = now + kBlindRetentionDuration / 4;
  return repairs_.write_segment(segment);
}

// Without reports, each outstanding symbol has exactly one transmission, in the order of the indexes.
void SymbolSender::abandon_old_blind_bundles(MonotonicTime now) {
  const Duration retention =
      std::min(kBlindRetentionDuration, *compute_transmission_time(kBlindRetentionBytes, path_.send_rate));
  const auto first_retained =
      std::ranges::upper_bound(transmissions_.begin(), transmissions_.end() - uncoded_count_, now - retention,
                               {}, &Transmission::time);
  if (first_retained == transmissions_.begin()) return;
  stream_.abandon_bundles_before(std::prev(first_retained)->symbol_index + 1);
  while (!transmissions_.empty() && transmissions_.front().symbol_index < stream_.get_floor())
    transmissions_.pop_front();
}

void SymbolSender::handle_report(MonotonicTime now, const ReceptionReport& report) {
  const std::vector<Range> runs = decode_reception_report(report);
  if (runs.empty()) return;
  auto transmission =
      std::ranges::lower_bound(transmissions_, runs.front().begin, {}, &Transmission::packet_number);
  if (transmission != transmissions_.begin() && std::prev(transmission)->packet_number >= reported_end_) {
    unreported_packets_.add_range({std::max(reported_end_, transmissions_.front().packet_number),
                                   std::prev(transmission)->packet_number + 1});
    request_time_ = now;
  }
  for (std::size_t run_index = 0; run_index < runs.size(); ++run_index) {
    for (; transmission != transmissions_.end() && transmission->packet_number < runs[run_index].end;
         ++transmission) {
      const bool was_reported = std::exchange(transmission->is_reported, true);
      if (run_index % 2 == 0) {
        stream_.acknowledge_symbol(transmission->symbol_index);
      } else if (!was_reported) {
        queue_retransmission(transmission->symbol_index, runs[run_index].size());
      }
    }
  }
  reported_end_ = std::max(reported_end_, runs.back().end);
  while (!transmissions_.empty() && transmissions_.front().is_reported) transmissions_.pop_front();
  uncoded_count_ = std::min(uncoded_count_, transmissions_.size());
  unreported_packets_.remove_range({runs.front().begin, runs.back().end});
}

void SymbolSender::queue_retransmission(std::uint64_t index, std::uint64_t lost_run_length) {
  lost_symbols_.push(index);
  if (lost_run_length > kMaximumDetachedRunLength) return;
  stream_.detach_symbol(index);
  // An old symbol would soon stop the stream at the symbol span, so each further loss doubles its copies.
  if (uses_erasure_coding_ &&
      stream_.get_end_symbol_index() - index > compute_symbol_span(path_.send_window_bytes) / 4)
    lost_symbols_.push(index);
}

void SymbolSender::append_records(MonotonicTime now, bool is_packet_shared, MutableByteView segment,
                                  std::size_t& size) {
  if (request_time_ && *request_time_ <= now) {
    IntervalSet packets = unreported_packets_;
    request_time_.reset();
    if (!packets.empty()) request_time_ = now + path_.round_trip_time / 2 + 5ms;
    while (!packets.empty() && !append_record(RecordType::kReportRequest, packets, segment, size)) {
      packets.remove_range(packets.back());
    }
  }
  const std::uint64_t floor = stream_.get_floor();
  const bool is_idle = stream_.get_outstanding_bytes() == 0;
  if (floor >= announced_floor_ + kFloorAnnouncementStep || (is_idle && floor > announced_floor_)) {
    announced_floor_ = floor;
    floor_announcement_count_ = is_idle ? kFinalFloorAnnouncementCount : 1;
  }
  if (floor_announcement_count_ > 0 && (is_packet_shared || !path_.has_feedback) &&
      append_record(RecordType::kSymbolFloor, floor % kSymbolIndexModulus, segment, size)) {
    --floor_announcement_count_;
  }
}

std::optional<MonotonicTime> SymbolSender::get_deadline() const {
  if (request_time_ && poll_time_) return std::min(request_time_, poll_time_);
  return request_time_ ? request_time_ : poll_time_;
}

void SymbolSender::handle_timeout(MonotonicTime now) {
  if (poll_time_ && *poll_time_ <= now) poll_time_.reset();
}

}  // namespace obt
