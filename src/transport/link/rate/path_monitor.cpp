#include "transport/link/rate/path_monitor.h"

#include <cmath>

namespace obt {
namespace {

constexpr Duration kHistoryDuration = 5s;
constexpr Duration kMinimumRoundTripTime = 100us;
constexpr double kAssumedLossPacketCount = 50;  // The weight of the assumption against measured packets.
constexpr double kLossAveragingPacketCount = 5000;

}  // namespace

PathMonitor::PathMonitor(Duration assumed_round_trip_time, double assumed_loss_fraction)
    : round_trip_time_(assumed_round_trip_time),
      sent_weight_(kAssumedLossPacketCount),
      lost_weight_(kAssumedLossPacketCount * assumed_loss_fraction) {}

void PathMonitor::record_sent_packet(MonotonicTime now, std::uint64_t packet_number, std::size_t size_bytes,
                                     double unused_bytes) {
  if (bursts_.empty() || bursts_.back().time != now || bursts_.back().packet_bytes != size_bytes) {
    const bool continues_train = !bursts_.empty() && bursts_.back().time == now;
    bursts_.push_back({{packet_number, packet_number},
                       now,
                       size_bytes,
                       sent_bytes_,
                       continues_train ? bursts_.back().train_start_bytes : sent_bytes_,
                       unused_bytes});
    while (bursts_.front().time + kHistoryDuration < now) bursts_.pop_front();
  }
  ++bursts_.back().packet_numbers.end;
  sent_bytes_ += size_bytes;
}

std::optional<PathSample> PathMonitor::handle_report(MonotonicTime now, const PathReport& report) {
  if (previous_sample_ && report.packet_number < previous_sample_->sent_count) return std::nullopt;
  while (!bursts_.empty() && bursts_.front().packet_numbers.end <= report.packet_number) bursts_.pop_front();
  if (bursts_.empty() || report.packet_number < bursts_.front().packet_numbers.begin) return std::nullopt;

  const SentBurst& burst = bursts_.front();
  const std::uint64_t sent_count = report.packet_number + 1;
  const std::uint64_t sent_bytes =
      burst.preceding_bytes + (sent_count - burst.packet_numbers.begin) * burst.packet_bytes;
  const Duration round_trip_time =
      std::max(kMinimumRoundTripTime, now - burst.time - report.hold_ticks * kReportTick);
  const PathSample sample{
      .send_time = burst.time,
      .one_way_delay = compute_one_way_delay(burst.time, report.arrival_tick, round_trip_time),
      .round_trip_time = round_trip_time,
      .sent_bytes = sent_bytes,
      .train_bytes = sent_bytes - burst.train_start_bytes,
      .unused_bytes = burst.unused_bytes,
      .sent_count = sent_count,
      .received_count = std::min(report.received_count, sent_count),
      .later_bytes = sent_bytes_ - sent_bytes};

  round_trip_time_ += (round_trip_time - round_trip_time_) / (previous_sample_ ? 8 : 1);
  minimum_round_trip_time_ =
      previous_sample_ ? std::min(minimum_round_trip_time_, round_trip_time) : round_trip_time;
  if (previous_sample_) update_loss_fraction(*previous_sample_, sample);
  previous_sample_ = sample;
  return sample;
}

// arrival_tick wraps every 4.2 s, so a large change of the delay is resolved by that of the round trip.
Duration PathMonitor::compute_one_way_delay(MonotonicTime send_time, std::uint16_t arrival_tick,
                                            Duration round_trip_time) const {
  Duration expected_delay{};
  if (previous_sample_) {
    expected_delay =
        previous_sample_->one_way_delay +
        std::chrono::round<std::chrono::seconds>((round_trip_time - previous_sample_->round_trip_time) / 2);
  }
  const auto expected_tick = (send_time.time_since_epoch() + expected_delay) / kReportTick;
  return expected_delay + static_cast<std::int16_t>(arrival_tick - expected_tick) * kReportTick;
}

void PathMonitor::update_loss_fraction(const PathSample& previous, const PathSample& sample) {
  const auto sent_count = static_cast<double>(sample.sent_count - previous.sent_count);
  const double received_count =
      static_cast<double>(sample.received_count) - static_cast<double>(previous.received_count);
  const double decay = std::exp(-sent_count / kLossAveragingPacketCount);
  sent_weight_ = sent_weight_ * decay + sent_count;
  lost_weight_ = std::min(sent_weight_, lost_weight_ * decay + sent_count - received_count);
}

}  // namespace obt
