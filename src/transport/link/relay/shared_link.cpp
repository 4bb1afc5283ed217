#include "transport/link/relay/shared_link.h"

#include <cmath>

namespace obt {
namespace {

// The base delay follows a path that gets longer: at once while the link is unused, otherwise slowly.
constexpr double kUnusedFraction = 0.1;
constexpr double kBaseDelayDrift = 3e-4;
constexpr Duration kBatchQueueDelay =
    4500us;  // A sender's batch causes this much on a link that is not full.
constexpr Duration kLossFreeQueueDelay = 25ms;
constexpr Duration kLongQueueDelay = 30ms;  // The senders' rate control keeps it shorter.

constexpr double kSmallestOfferFraction = 0.08;  // Of the capacity, after the first booking.
constexpr double kPlannedRateTolerance = 0.06;
constexpr double kPersistentPlanError = 0.3;  // A larger one also applies to the plan's next row.
constexpr double kLowestPlanFraction = 0.06;
constexpr double kLoadedFraction = 0.15;
constexpr double kOverloadRatio = 0.92;
constexpr double kExcessTrafficRatio = 1.04;  // Without a queue, it shows that the capacity is higher.
constexpr double kPeakRateDrift = 0.01;       // Toward the plan, in each second.
// In one period.
constexpr double kCapacityGrowth = 1.25;
constexpr double kLowestCapacityDecay = 0.5;
constexpr double kLowestPeakRateDecay = 0.1;
constexpr double kFullQueueDecay = 0.8;

constexpr double kOverflowDecay = 0.6;  // In one period.
constexpr double kMinimumOverflowPackets = 8;
constexpr double kOverflowAcceptedFraction = 0.6;

constexpr double kLossAveragingPackets = 5000;
constexpr double kAssumedLossFreePackets = 150;
constexpr double kLowestDeliveredFraction = 0.5;

// A contact sends up to 8% above its share, and must not cause a queue that the circuits would yield to.
constexpr double kUnbookedShareFraction = 0.88;
constexpr double kSmallestUnbookedFraction = 0.02;  // Of the capacity.

constexpr double kUnderusedFraction = 0.8;
constexpr int kRampUpPeriodCount = 3;  // A source needs this long to reach a new rate.
constexpr double kNewOfferRatio = 1.5;
// Of the offer, in each second. On a full link, a source's rate does not show what it could use alone.
constexpr double kUsableRateGrowth = 0.05;

double subtract_counts(std::uint64_t later, std::uint64_t earlier) {
  return static_cast<double>(later) - static_cast<double>(earlier);
}

double compute_mbps(std::uint64_t size_bytes, Duration duration) {
  return static_cast<double>(size_bytes) * 8e-6 / to_seconds(duration);
}

}  // namespace

Duration SharedLink::get_packet_delay() const {
  return compute_transmission_time(kStandardMtu, BitRate::from_mbps(peak_mbps_)).value_or(0s);
}

void SharedLink::add_observation(const LinkObservation& observation) {
  const LinkObservation previous = std::exchange(observation_, observation);
  period_bytes_ += observation.bundle_packet_bytes - previous.bundle_packet_bytes;
  if (observation.planned_rate != previous.planned_rate) {
    const double ratio = observation.planned_rate && previous.planned_rate ? peak_mbps_ / planned_mbps_ : 1;
    planned_mbps_ = observation.planned_rate.value_or(kUnlimitedShare).to_mbps();
    capacity_mbps_ = peak_mbps_ = (std::abs(ratio - 1) < kPersistentPlanError ? 1 : ratio) * planned_mbps_;
    first_observation_ = {};
    queue_period_count_ = 0;
  }
  if (!observation.delay || observation.packets.sent == previous.packets.sent) return;
  base_delay_ = std::min(base_delay_, *observation.delay);
  minimum_delay_ = std::min(minimum_delay_, *observation.delay);
  queue_balance_ += *observation.delay - base_delay_ > kBatchQueueDelay + get_packet_delay() ? 1 : -1;
  if (previous.delay &&
      std::max(*observation.delay, *previous.delay) - base_delay_ < kLossFreeQueueDelay + get_packet_delay())
    update_loss(previous);
}

void SharedLink::update_loss(const LinkObservation& previous) {
  const double sent_count = subtract_counts(observation_.packets.sent, previous.packets.sent);
  const double received_count = subtract_counts(observation_.packets.received, previous.packets.received);
  const double decay = std::exp(-sent_count / kLossAveragingPackets);
  sent_packet_count_ = sent_packet_count_ * decay + sent_count;
  lost_packet_count_ = lost_packet_count_ * decay + sent_count - received_count;
}

void SharedLink::end_period(Duration duration) {
  const double mbps = compute_mbps(std::exchange(period_bytes_, 0), duration);
  const Duration minimum_delay = std::exchange(minimum_delay_, Duration::max());
  record_overflow(mbps);
  if (minimum_delay != Duration::max()) {
    const bool is_unused = !is_booked() && std::max(mbps, previous_mbps_) < kUnusedFraction * capacity_mbps_;
    base_delay_ = is_unused ? minimum_delay
                            : std::min(minimum_delay,
                                       base_delay_ + from_seconds(kBaseDelayDrift * to_seconds(duration)));
    has_queue_ = std::exchange(queue_balance_, 0) > 0 && !is_unused;
    queue_period_count_ = has_queue_ ? queue_period_count_ + 1 : 0;
    if (first_observation_.delay)
      update_peak_rate(mbps, duration,
                       minimum_delay - base_delay_ > kLongQueueDelay + 3 * get_packet_delay());
    update_capacity(mbps);
  }
  first_observation_ = observation_;
  previous_mbps_ = mbps;
}

// A pass's contact sends few packets in one period, so their loss is averaged over several.
void SharedLink::record_overflow(double mbps) {
  const bool has_full_queue =
      observation_.delay && first_observation_.delay && *observation_.delay - base_delay_ > kLongQueueDelay;
  const double decay = has_full_queue ? kOverflowDecay : 0;
  const double sent_count =
      has_full_queue ? subtract_counts(observation_.packets.sent, first_observation_.packets.sent) : 0;
  const double received_count =
      has_full_queue ? subtract_counts(observation_.packets.received, first_observation_.packets.received)
                     : 0;
  overflow_.sent_count = decay * overflow_.sent_count + sent_count;
  overflow_.received_count = decay * overflow_.received_count + received_count;
  overflow_.mbps = overflow_.period_count > 0 ? std::lerp(mbps, overflow_.mbps, decay) : mbps;
  overflow_.period_count = has_full_queue ? overflow_.period_count + 1 : 0;
}

// nullopt unless the loss exceeds what chance explains.
std::optional<double> SharedLink::estimate_overflowing_service_mbps() const {
  const double accepted_fraction = (overflow_.received_count + 1) / (overflow_.sent_count + 1);
  if (observation_.counts_all_packets || overflow_.sent_count < kMinimumOverflowPackets ||
      accepted_fraction > kOverflowAcceptedFraction)
    return std::nullopt;
  return overflow_.mbps * accepted_fraction / get_delivered_fraction();
}

// The part of `mbps` that neither lengthened the queue nor overflowed it.
double SharedLink::estimate_service_mbps(double mbps, Duration duration) const {
  const double growth = to_seconds(*observation_.delay - *first_observation_.delay) / to_seconds(duration);
  const double sent_count = subtract_counts(observation_.packets.sent, first_observation_.packets.sent);
  const double received_count =
      subtract_counts(observation_.packets.received, first_observation_.packets.received);
  double accepted_fraction = received_count / std::max(1.0, sent_count) / get_delivered_fraction();
  if (!observation_.counts_all_packets || accepted_fraction > 1 - 1 / std::sqrt(sent_count + 1))
    accepted_fraction = 1;
  return mbps * accepted_fraction / (1 + std::max(growth, -0.5));
}

void SharedLink::update_peak_rate(double mbps, Duration duration, bool has_long_queue) {
  const double service_mbps = estimate_service_mbps(mbps, duration);
  const bool is_loaded = mbps > (observation_.planned_rate ? kLoadedFraction * peak_mbps_ : 0);
  long_queue_period_count_ = has_long_queue ? long_queue_period_count_ + 1 : 0;
  const bool is_below_plan = peak_mbps_ < planned_mbps_;
  if (const std::optional<double> overflowing_mbps = estimate_overflowing_service_mbps();
      overflowing_mbps && is_loaded) {
    peak_mbps_ = std::min(peak_mbps_, std::max(*overflowing_mbps, kLowestPeakRateDecay * planned_mbps_));
  } else if (!has_queue_ && std::min({mbps, service_mbps, is_below_plan ? mbps : previous_mbps_}) >
                                kExcessTrafficRatio * peak_mbps_) {
    capacity_mbps_ = peak_mbps_ =
        std::min(kCapacityGrowth * mbps, is_below_plan ? planned_mbps_ : kUnlimitedShare.to_mbps());
  } else if (!has_long_queue || !is_loaded) {
    const double drifted_mbps =
        std::min(planned_mbps_, peak_mbps_ * (1 + kPeakRateDrift * to_seconds(duration)));
    peak_mbps_ = std::max({peak_mbps_, drifted_mbps,
                           std::min({mbps, previous_mbps_, service_mbps,
                                     has_queue_ ? std::max(planned_mbps_, peak_mbps_) : mbps})});
  } else if (observation_.counts_all_packets) {
    if (service_mbps < kOverloadRatio * mbps)
      peak_mbps_ = std::max(service_mbps, kLowestPeakRateDecay * mbps);
  } else if (long_queue_period_count_ > 1 && service_mbps < mbps / kOverloadRatio) {
    // The queue outlasts a handover and does not drain, so it may be full.
    peak_mbps_ = std::min({peak_mbps_, service_mbps, kFullQueueDecay * mbps});
    if (peak_mbps_ < kLowestPlanFraction * planned_mbps_ && !std::exchange(has_adopted_delay_, true)) {
      base_delay_ = *observation_.delay;  // It is more likely that the path has become longer.
      capacity_mbps_ = peak_mbps_ = planned_mbps_;
    }
  }
  if (std::abs(peak_mbps_ / planned_mbps_ - 1) < kPlannedRateTolerance) peak_mbps_ = planned_mbps_;
}

void SharedLink::update_capacity(double mbps) {
  const double served_mbps = std::max(mbps, previous_mbps_);
  if (queue_period_count_ > 1 && served_mbps < kOverloadRatio * capacity_mbps_) {
    capacity_mbps_ =
        std::max(served_mbps, observation_.planned_rate ? kLowestCapacityDecay * capacity_mbps_ : 0);
  } else if (!has_queue_) {
    capacity_mbps_ = kCapacityGrowth * std::max(capacity_mbps_, mbps);
  }
  capacity_mbps_ = std::min(capacity_mbps_, peak_mbps_);
}

void SharedLink::clear_bookings() {
  bookings_.clear();
  waiting_arrival_time_ = MonotonicTime::max();
}

void SharedLink::add_waiting_circuit(MonotonicTime arrival_time) {
  waiting_arrival_time_ = std::min(waiting_arrival_time_, arrival_time);
}

double SharedLink::compute_offer(MonotonicTime arrival_time) const {
  if (observation_.is_silent) return 0;
  arrival_time = std::min(arrival_time, waiting_arrival_time_);
  double booked_mbps = 0;
  for (const Booking& booking : bookings_) booked_mbps += booking.end_time > arrival_time ? booking.mbps : 0;
  if (booked_mbps == 0) return peak_mbps_;
  const double free_mbps = capacity_mbps_ - booked_mbps;
  return free_mbps >= kSmallestOfferFraction * capacity_mbps_ ? free_mbps : 0;
}

void SharedLink::add_booking(double mbps, std::optional<MonotonicTime> end_time) {
  if (mbps > 0) bookings_.push_back({mbps, end_time.value_or(MonotonicTime::max())});
}

std::optional<BitRate> SharedLink::compute_unbooked_share() const {
  if (!is_booked()) return std::nullopt;
  double free_mbps = capacity_mbps_;
  for (const Booking& booking : bookings_) free_mbps -= booking.mbps;
  return BitRate::from_mbps(
      std::max(kUnbookedShareFraction * free_mbps, kSmallestUnbookedFraction * capacity_mbps_));
}

double SharedLink::get_delivered_fraction() const {
  return std::clamp(1 - lost_packet_count_ / (sent_packet_count_ + kAssumedLossFreePackets),
                    kLowestDeliveredFraction, 1.0);
}

void CircuitUsage::end_period(Duration duration, bool has_queue) {
  const double mbps = compute_mbps(std::exchange(period_bytes_, 0), duration);
  const bool is_underused = !has_queue && mbps < kUnderusedFraction * offered_mbps_;
  underused_period_count_ = is_underused ? underused_period_count_ + 1 : 0;
  if (underused_period_count_ >= (usable_mbps_ ? 1 : kRampUpPeriodCount)) {
    usable_mbps_ = mbps;
  } else if (usable_mbps_ && mbps < kUnderusedFraction * offered_mbps_) {
    usable_mbps_ = std::max(mbps, *usable_mbps_ + kUsableRateGrowth * offered_mbps_ * to_seconds(duration));
  } else {
    usable_mbps_.reset();
  }
}

double CircuitUsage::book_rate(double offered_mbps) {
  if (offered_mbps > kNewOfferRatio * std::exchange(offered_mbps_, offered_mbps)) {
    underused_period_count_ = 0;
    usable_mbps_.reset();
  }
  return std::min(offered_mbps, usable_mbps_.value_or(offered_mbps));
}

}  // namespace obt
