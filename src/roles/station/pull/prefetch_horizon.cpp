#include "roles/station/pull/prefetch_horizon.h"

#include <bit>

#include "format/plan/pass.h"

namespace obt {
namespace {

constexpr std::size_t kConsideredPassCount = 8;
constexpr Duration kMinimumPrefetchTime = 2s;  // For a pass that outlasts its window.
constexpr std::uint64_t kUnplannedVolumeBytes = kMebibyte;
constexpr Duration kHandoverTime = 3s;  // Until a station notices the end of a pass.
constexpr Duration kUnplannedContactDelay = 24h;
constexpr BitRate kUnplannedUplink{20'000'000};

std::uint64_t compute_planned_bytes(std::span<const Pass> passes, WallTime start, WallTime end) {
  double size_bytes = 0;
  for (const Pass& pass : passes)
    size_bytes += compute_pass_bytes(clip_pass(pass, start, end), &Contact::uplink);
  return static_cast<std::uint64_t>(size_bytes);
}

}  // namespace

// Planned rates count whole packets before loss, so the planned volume already exceeds what a pass carries.
PrefetchHorizon compute_prefetch_horizon(const ContactPlan& plan, NodeId orbital_node, NodeId station,
                                         WallTime now, std::optional<Duration> contact_age) {
  const bool is_in_contact = contact_age.has_value();
  const std::vector<Pass> passes =
      list_upcoming_passes(plan, orbital_node, now - contact_age.value_or(0s), kConsideredPassCount);
  const auto own = std::ranges::find(passes, station, &Pass::station);
  // Another pass takes an unknown part of the node's list, and its station then passes on a newer one.
  if (!is_in_contact && !passes.empty() && (own == passes.end() || passes.front().end <= own->start))
    return {.review_delay = passes.front().end - now + kHandoverTime};
  if (own == passes.end())
    return {kUnplannedVolumeBytes, is_in_contact ? 0s : kUnplannedContactDelay, kUnplannedUplink};
  const BitRate uplink = compute_mean_rate(*own, &Contact::uplink);
  std::uint64_t volume_bytes = std::max(compute_planned_bytes(passes, now, own->end),
                                        compute_capacity_bytes(uplink, kMinimumPrefetchTime));
  const Duration time_to_contact = std::max(own->start - now, Duration{});
  // A contact outside its window shows that the plan has drifted, so it may also last longer.
  if (is_in_contact && time_to_contact > 0s) volume_bytes += volume_bytes / 2;
  return {volume_bytes, is_in_contact ? 0s : time_to_contact, uplink};
}

std::uint64_t classify_lead_time(const PrefetchHorizon& horizon, std::uint64_t preceding_bytes) {
  const Duration lead_time =
      horizon.time_to_contact + compute_transmission_time(preceding_bytes, horizon.uplink).value_or(0s);
  return std::bit_width(static_cast<std::uint64_t>(lead_time / kLeadTimeUnit));
}

}  // namespace obt
