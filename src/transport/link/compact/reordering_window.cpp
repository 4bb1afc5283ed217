#include "transport/link/compact/reordering_window.h"

#include <algorithm>
#include <utility>

namespace obt {
namespace {

constexpr int kReportsDelayedAfterReordering = 100;
// Fewer late packets in one report interval cost less to send again than a later repair of every loss.
constexpr std::uint64_t kSignificantLateCount = 4;
constexpr std::uint64_t kMaximumPacketsPerLatePacket = 5;
constexpr Duration kMaximumGapAge = 500ms;

}  // namespace

// After any reordering, a gap gets one report interval to fill. If that was too short, it gets the time that
// the late packets took, for as long as such packets recur.
std::uint64_t ReorderingWindow::update_loss_end(MonotonicTime now, const ReplayWindow& packets,
                                                std::uint64_t reported_end) {
  const std::uint64_t late_count =
      packets.get_reordered_count() - std::exchange(reordered_count_, packets.get_reordered_count());
  if (late_count > 0) delayed_report_count_ = kReportsDelayedAfterReordering;
  if (delayed_report_count_ == 0) {
    minimum_gap_age_ = {};
    observations_.assign(1, {now, packets.get_end()});
    return packets.get_end();
  }
  --delayed_report_count_;

  const std::uint64_t late_number = packets.get_last_reordered_number();
  const auto gap = std::ranges::upper_bound(observations_, late_number, {}, &Observation::end);
  if (late_count >= kSignificantLateCount && gap != observations_.end() &&
      late_count * kMaximumPacketsPerLatePacket >= packets.get_end() - observations_.back().end) {
    const Duration lateness = now - gap->time;
    if (late_number < reported_end) minimum_gap_age_ = std::clamp(lateness, minimum_gap_age_, kMaximumGapAge);
    if (2 * lateness >= minimum_gap_age_) gap_age_expiry_time_ = now + kMaximumGapAge;
  }
  if (now >= gap_age_expiry_time_) minimum_gap_age_ = {};

  const auto find_later = [&](Duration age) {
    return std::ranges::upper_bound(observations_, now - age, {}, &Observation::time);
  };
  const auto first_young = find_later(minimum_gap_age_);
  const std::uint64_t end = first_young == observations_.begin() ? 0 : std::prev(first_young)->end;
  if (const auto first_recent = find_later(kMaximumGapAge); first_recent != observations_.begin())
    observations_.erase(observations_.begin(), std::prev(first_recent));
  observations_.push_back({now, packets.get_end()});
  return end;
}

}  // namespace obt
