#include "transport/link/relay/pass_arbiter.h"

namespace obt {
namespace {

constexpr Duration kUsagePeriod = 400ms;
constexpr int kRampUpPeriodCount = 4;       // A source needs this long to find its rate after a handover.
constexpr double kRateLimitHeadroom = 0.1;  // Of the capacity.
constexpr double kLimitRatioGrowth = 1.3;   // In each period, as is the next.
constexpr double kLimitRatioDecay = 0.98;
constexpr double kLimitRatioOfTraffic = 2;  // At most.
// With less traffic, a queue is more likely a change of the path's delay.
constexpr double kLowestQueuingFraction = 0.25;
// Of the capacity, in each second. On a full link, a source's rate does not show what it could use alone.
constexpr double kUsableRateGrowth = 0.05;

// Lower goes first. The holder's admitted deadlines count on the pass, so no other source can take it from
// them.
auto get_claim_rank(const PassArbiter::Applicant& applicant) {
  const PassClaim claim = applicant.claim.value_or(PassClaim());
  return std::tuple(!applicant.claim, !(claim.is_admitted && applicant.neighbor == kNoNode),
                    -std::int64_t{claim.priority}, claim.deadline.value_or(WallTime::max()),
                    claim.submission_time);
}

}  // namespace

void PassArbiter::record_traffic(NodeId source, std::size_t size_bytes) {
  if (const auto entry = sources_.find(source); entry != sources_.end())
    entry->second.period_bytes += size_bytes;
}

void PassArbiter::measure_usage(MonotonicTime now) {
  if (now - period_start_ < kUsagePeriod) return;
  const double seconds = to_seconds(now - std::exchange(period_start_, now));
  const auto get_mbps = [&](const Source& source) { return source.period_bytes * 8e-6 / seconds; };
  double total_mbps = 0;
  for (const auto& [id, source] : sources_) total_mbps += get_mbps(source);
  const double capacity_mbps = planned_rate_.to_mbps();
  const bool is_busy = total_mbps > kLowestQueuingFraction * capacity_mbps;
  const bool has_queue = std::exchange(queue_balance_, 0) > 0 && is_busy;
  const bool is_full = has_queue || total_mbps >= kFullLinkFraction * capacity_mbps;
  queue_free_period_count_ = is_busy && !has_queue ? queue_free_period_count_ + 1 : 0;
  limit_ratio_ *= queue_free_period_count_ > 2 ? kLimitRatioGrowth : kLimitRatioDecay;
  limit_ratio_ =
      std::clamp(limit_ratio_, 1.0, kLimitRatioOfTraffic * std::max(1.0, total_mbps / capacity_mbps));
  ungranted_mbps_ = 0;
  for (auto& [id, source] : sources_) {
    if (!source.is_granted) ungranted_mbps_ += get_mbps(source);
    const bool is_underused = source.is_granted && source.applicant.claim && !is_full;
    source.underused_period_count = is_underused ? source.underused_period_count + 1 : 0;
    if (source.underused_period_count >= (source.usable_mbps ? 1 : kRampUpPeriodCount)) {
      source.usable_mbps = get_mbps(source);
    } else if (source.usable_mbps) {
      source.usable_mbps =
          std::max(get_mbps(source), *source.usable_mbps + kUsableRateGrowth * capacity_mbps * seconds);
    }
    source.period_bytes = 0;
  }
}

void PassArbiter::update_grants(MonotonicTime now, BitRate planned_rate, bool has_queue) {
  if (std::exchange(planned_rate_, planned_rate) != planned_rate) {
    period_start_ = now;
    for (auto& [id, source] : sources_) source = {.applicant = source.applicant};
  }
  queue_balance_ += has_queue ? 1 : -1;
  measure_usage(now);
  std::vector<Source*> order;
  order.reserve(sources_.size());
  for (auto& [id, source] : sources_) order.push_back(&source);
  std::ranges::stable_sort(order, {}, [](const Source* source) { return get_claim_rank(source->applicant); });
  const double capacity_mbps = planned_rate.to_mbps();
  double booked_mbps = 0;
  std::map<NodeId, double> crosslink_mbps;  // Booked, by neighbor.
  for (Source* source : order) {
    const Applicant& applicant = source->applicant;
    source->is_granted =
        (booked_mbps == 0 || booked_mbps + ungranted_mbps_ < kFullLinkFraction * capacity_mbps) &&
        (!applicant.crosslink_rate ||
         crosslink_mbps[applicant.neighbor] < kFullLinkFraction * applicant.crosslink_rate->to_mbps());
    source->rate_limit.reset();
    if (source->is_granted && (booked_mbps > 0 || applicant.neighbor != kNoNode))
      source->rate_limit =
          BitRate::from_mbps((1 + kRateLimitHeadroom) * capacity_mbps * limit_ratio_ - booked_mbps);
    if (!source->is_granted || !applicant.claim) {
      source->usable_mbps.reset();
      continue;
    }
    const double mbps = std::min(applicant.route_rate ? applicant.route_rate->to_mbps() : capacity_mbps,
                                 source->usable_mbps.value_or(capacity_mbps));
    booked_mbps += mbps;
    crosslink_mbps[applicant.neighbor] += mbps;
  }
}

}  // namespace obt
