#include "transport/link/session/report_schedule.h"

#include <cmath>

namespace obt {
namespace {

using KeepAliveTick = std::chrono::duration<std::int64_t, std::ratio<1, 2>>;
using DormantTick = std::chrono::duration<std::int64_t, std::ratio<8>>;
using OverdueTick = std::chrono::duration<std::int64_t, std::ratio<1, 40>>;

constexpr Duration kSpaceReportInterval = 20ms;  // At kReferenceMbps and above.
constexpr Duration kLongestKeepAliveInterval = KeepAliveTick(1) + 1ms;
constexpr double kReferenceMbps = 20;
constexpr std::uint64_t kStartupReportCount = 6;  // Sent at short intervals on slow links too.
constexpr std::uint64_t kMaximumUnreportedBytes = 8 * kMebibyte;  // The sender holds them in memory.
constexpr int kShortTimeoutRequestCount = 14;
constexpr int kTimeoutRequestCount = 50;
constexpr int kMinimumTimeoutRequestCount = 10;
constexpr Duration kSlowLinkTimeout = 2s;
constexpr Duration kFastRequestInterval = 7ms;
constexpr Duration kSlowRequestInterval = 14ms;  // Below kFastRequestRate.
constexpr BitRate kFastRequestRate = BitRate::from_mbps(1);
constexpr Duration kMaximumRequestInterval = 500ms;
constexpr double kMaximumSlowdown = 10;
constexpr std::uint64_t kReportPacketBytes = 70;        // With all headers, and without a reception report.
constexpr std::uint64_t kFinalBytesPerReport = 15'000;  // The reports' headers then take 0.45% of the link.
constexpr int kReportsPerRemainingDuration = 100;

Duration compute_space_interval(MonotonicTime now, const PathEstimate& path) {
  // The square root balances the capacity that reports take against the repair delay that they add.
  const double slowdown =
      std::clamp(std::sqrt(kReferenceMbps / path.send_rate.to_mbps()), 1.0, kMaximumSlowdown);
  const Duration interval = std::max(from_seconds(to_seconds(kSpaceReportInterval) * slowdown),
                                     *compute_transmission_time(4 * kReportPacketBytes, path.send_rate));
  // Data that is unreported at a cutoff may be sent twice, and a cutoff grows likelier toward the planned
  // end.
  const Duration final_interval = std::clamp(*compute_transmission_time(kFinalBytesPerReport, path.send_rate),
                                             kSpaceReportInterval, interval);
  return std::clamp(path.get_remaining_duration(now) / kReportsPerRemainingDuration, final_interval,
                    interval);
}

// Neither the requests nor their answers may take more than half of a link.
Duration compute_request_interval(const PathEstimate& path, BitRate expected_receive_rate) {
  Duration interval = std::min(path.send_rate, expected_receive_rate) < kFastRequestRate
                          ? kSlowRequestInterval
                          : kFastRequestInterval;
  for (const BitRate rate : {path.send_rate, path.peer_send_rate})
    interval = std::max(interval, compute_transmission_time(2 * kReportPacketBytes, rate).value_or(0s));
  return std::min(interval, kMaximumRequestInterval);
}

}  // namespace

void ReportSchedule::set_path(MonotonicTime now, const PathEstimate& path, BitRate expected_receive_rate) {
  round_trip_time_ = path.round_trip_time;
  if (kind_ == LinkKind::kGround) {
    active_interval_ = 10ms;
    idle_interval_ = 200ms;
    request_interval_ = 16ms;
    return;
  }
  const Duration longest_interval =
      std::max(compute_transmission_time(kMaximumUnreportedBytes, expected_receive_rate).value_or(1s),
               *compute_transmission_time(4 * kReportPacketBytes, path.send_rate));
  active_interval_ =
      std::clamp(longest_interval, kSpaceReportInterval / 4, compute_space_interval(now, path));
  idle_interval_ = std::max(active_interval_, std::min<Duration>(4 * active_interval_, 300ms));
  request_interval_ = compute_request_interval(path, expected_receive_rate);
}

void ReportSchedule::record_received_packet(MonotonicTime now) {
  heard_time_ = now;
  unanswered_request_count_ = 0;
}

void ReportSchedule::record_traffic(MonotonicTime now) {
  active_until_ = now + 2 * active_interval_;
  schedule_early_report(now);
}

// A gateway has too many contacts for a series of reports after each message.
void ReportSchedule::record_control_chunk(MonotonicTime now) {
  if (kind_ == LinkKind::kSpace) return record_traffic(now);
  schedule_early_report(now);
}

Duration ReportSchedule::get_acknowledgment_delay() const {
  return kind_ == LinkKind::kGround ? std::min(peer_interval_, idle_interval_) : peer_interval_;
}

void ReportSchedule::schedule_early_report(MonotonicTime now) {
  report_time_ =
      std::min(report_time_, std::max(last_report_time_ + active_interval_, now + active_interval_ / 4));
}

void ReportSchedule::set_peer_interval(Duration interval, bool offers_dormancy) {
  // Without dormancy, a long interval was announced before the peer learned that the contact is in use again.
  peer_interval_ =
      std::min<Duration>(interval, is_dormancy_allowed_ ? DormantTick(1) + 1ms : kLongestKeepAliveInterval);
  is_dormancy_offered_ = offers_dormancy;
  if (!offers_dormancy) end_dormancy();
}

void ReportSchedule::set_dormancy_allowed(MonotonicTime now, bool is_allowed) {
  if (!std::exchange(is_dormancy_allowed_, is_allowed) || is_allowed) return;
  end_dormancy();
  if (peer_interval_ <= kLongestKeepAliveInterval) return;
  heard_time_ = now;
  peer_interval_ = idle_interval_;
}

void ReportSchedule::end_dormancy() {
  report_time_ = std::min<MonotonicTime>(report_time_, last_report_time_ + kLongestKeepAliveInterval);
}

void ReportSchedule::schedule_measurement(MonotonicTime time) {
  const Duration duration = 2 * kSpaceReportInterval;
  scheduled_request_times_ = {time, peer_interval_ > duration ? time + duration : MonotonicTime::max()};
}

// On a space link an early report is cheaper than the headers of a separate packet.
bool ReportSchedule::should_add_report(MonotonicTime now) const {
  return now >= get_report_time() ||
         (kind_ == LinkKind::kSpace && now >= last_report_time_ + active_interval_ / 3);
}

Duration ReportSchedule::record_sent_report(MonotonicTime now) {
  if (now >= scheduled_request_times_[0])
    scheduled_request_times_ = {scheduled_request_times_[1], MonotonicTime::max()};
  if (now >= get_overdue_time()) {
    ++unanswered_request_count_;
    last_request_time_ = now;
  }
  last_report_time_ = now;
  Duration interval = now < active_until_ ? active_interval_ : idle_interval_;
  if (++sent_report_count_ < kStartupReportCount) {
    interval = std::min(interval, kSpaceReportInterval);
  } else if (is_unused(now)) {
    return schedule_keep_alive(now);
  }
  report_time_ = now + interval;
  return interval;
}

// Unused ground links report on a common tick, so that one wake-up serves all of them.
Duration ReportSchedule::schedule_keep_alive(MonotonicTime now) {
  if (is_dormancy_allowed_ && is_dormancy_offered_) {
    report_time_ = std::chrono::ceil<DormantTick>(now + 1ms);
  } else {
    report_time_ = std::chrono::ceil<KeepAliveTick>(now + 1ms);
  }
  return report_time_ - now;
}

MonotonicTime ReportSchedule::get_overdue_time() const {
  if (unanswered_request_count_ > 0) return last_request_time_ + request_interval_;
  const Duration margin =
      kind_ == LinkKind::kGround ? std::min<Duration>(peer_interval_, 50ms) : peer_interval_;
  const MonotonicTime overdue_time = heard_time_ + peer_interval_ + margin + 25ms;
  // The timer for this deadline fires even if the report has arrived, so unused ground links share wake-ups.
  if (kind_ == LinkKind::kGround && peer_interval_ > idle_interval_)
    return std::chrono::ceil<OverdueTick>(overdue_time);
  return overdue_time;
}

bool ReportSchedule::has_peer_timed_out(SilenceTolerance tolerance) const {
  if (tolerance == SilenceTolerance::kNone) return unanswered_request_count_ > 0;
  const auto in_flight_count = std::min<Duration>(round_trip_time_, 1s) / request_interval_;
  const auto count = unanswered_request_count_ - in_flight_count;
  return count > (tolerance == SilenceTolerance::kShort ? kShortTimeoutRequestCount : kTimeoutRequestCount) ||
         (count > kMinimumTimeoutRequestCount && count * request_interval_ > kSlowLinkTimeout);
}

}  // namespace obt
