#include "link/session/report_schedule.h"

#include <cmath>

namespace obt {
namespace {

using KeepAliveTick = std::chrono::duration<std::int64_t, std::ratio<1, 2>>;
using DormantTick = std::chrono::duration<std::int64_t, std::ratio<8>>;
using OverdueTick = std::chrono::duration<std::int64_t, std::ratio<1, 40>>;

constexpr Duration kSpaceReportInterval = 20ms;  // At kReferenceMbps and above.
// An end that announces this interval or a longer one offers dormancy. It exceeds KeepAliveTick.
constexpr Duration kDormancyOfferInterval = 505ms;
constexpr double kReferenceMbps = 20;
constexpr std::uint64_t kStartupReportCount = 6;  // Sent at short intervals on slow links too.
constexpr std::uint64_t kMaximumUnreportedBytes = 8 * kMebibyte;  // The sender holds them in memory.
constexpr int kShortTimeoutRequestCount = 14;
constexpr int kTimeoutRequestCount = 50;
// The reports' headers then take 0.45% of the link.
constexpr std::uint64_t kShortPassBytesPerReport = 15'000;

Duration compute_space_interval(const PathEstimate& path) {
  // The square root balances the capacity that reports take against the repair delay that they add.
  const double slowdown = std::clamp(std::sqrt(kReferenceMbps / path.send_rate.to_mbps()), 1.0, 10.0);
  const Duration interval = from_seconds(to_seconds(kSpaceReportInterval) * slowdown);
  if (!path.is_pass_short) return interval;
  // Unreported data at a cutoff may be sent twice.
  return std::clamp(*compute_transmission_time(kShortPassBytesPerReport, path.send_rate),
                    kSpaceReportInterval, interval);
}

}  // namespace

void ReportSchedule::set_path(const PathEstimate& path, BitRate expected_receive_rate) {
  round_trip_time_ = path.round_trip_time;
  if (kind_ == LinkKind::kGround) {
    active_interval_ = 10ms;
    idle_interval_ = 200ms;
    request_interval_ = 16ms;
    return;
  }
  const Duration longest_interval =
      compute_transmission_time(kMaximumUnreportedBytes, expected_receive_rate).value_or(1s);
  active_interval_ = std::clamp(longest_interval, kSpaceReportInterval / 4, compute_space_interval(path));
  idle_interval_ = std::min<Duration>(4 * active_interval_, 300ms);
  request_interval_ = std::min(path.send_rate, expected_receive_rate) < BitRate::from_mbps(1) ? 14ms : 7ms;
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

void ReportSchedule::set_peer_interval(Duration interval) {
  // Without dormancy, a long interval was announced before the peer learned that the contact is in use again.
  peer_interval_ =
      std::min<Duration>(interval, is_dormancy_allowed_ ? DormantTick(1) + 1ms : kDormancyOfferInterval);
  if (interval < kDormancyOfferInterval) end_dormancy();
}

void ReportSchedule::set_dormancy_allowed(MonotonicTime now, bool is_allowed) {
  if (!std::exchange(is_dormancy_allowed_, is_allowed) || is_allowed) return;
  end_dormancy();
  if (peer_interval_ <= kDormancyOfferInterval) return;
  heard_time_ = now;
  peer_interval_ = idle_interval_;
}

void ReportSchedule::end_dormancy() {
  report_time_ = std::min<MonotonicTime>(report_time_, last_report_time_ + kDormancyOfferInterval);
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
  if (is_dormancy_allowed_ && peer_interval_ >= kDormancyOfferInterval) {
    report_time_ = std::chrono::ceil<DormantTick>(now + 1ms);
  } else {
    report_time_ = std::chrono::ceil<KeepAliveTick>(now + 1ms);
  }
  return std::max(report_time_ - now, is_dormancy_allowed_ ? kDormancyOfferInterval : 0s);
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
  return unanswered_request_count_ - in_flight_count >
         (tolerance == SilenceTolerance::kShort ? kShortTimeoutRequestCount : kTimeoutRequestCount);
}

}  // namespace obt
