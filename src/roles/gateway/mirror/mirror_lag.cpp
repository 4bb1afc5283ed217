#include "roles/gateway/mirror/mirror_lag.h"

namespace obt {
namespace {

constexpr ProblemKind kMirrorUnavailable{"mirror_unavailable", Severity::kCritical};
constexpr ProblemKind kMirrorBehind{"mirror_behind", Severity::kWarning};
constexpr Duration kToleratedWait = 10s;  // In addition to the file's time at kToleratedRate.
constexpr BitRate kToleratedRate = BitRate::from_mbps(800);

std::string format_rounded_seconds(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  if (seconds < 2 * 3600) return fmt::format("{:.0f} minutes", seconds / 60);
  return seconds < 48 * 3600 ? fmt::format("{:.0f} hours", seconds / 3600)
                             : fmt::format("{:.0f} days", seconds / (24 * 3600));
}

std::string select_mirror_remedy(ErrorCode cause, const std::string& gateway_name) {
  if (cause == ErrorCode::kAlreadyExists) {
    return "If the primary has lost records, make the mirror the `store` of [archive], and run `obt archive "
           "promote`. If a copy of the primary has written to the mirror, attach an empty store with `obt "
           "archive "
           "format --force`.";
  }
  if (cause == ErrorCode::kNotFound || cause == ErrorCode::kMalformedData) {
    return fmt::format(
        "Repair that file in the primary. Or remove it from there, and have it published again with `obt "
        "archive "
        "accept --node {}`. If a consumer took it, run `obt prune --vanished`, which discards every copy.",
        gateway_name);
  }
  return "Repair the mirror, or continue without it: obt archive detach";
}

}  // namespace

void MirrorLag::add_push(Duration wait, const TransferStatus& push) {
  const std::uint64_t file_bytes = push.content ? push.content->size_bytes : 0;
  ++push_count;
  size_bytes += file_bytes;
  longest_wait = std::max(longest_wait, wait);
  is_excessive |= wait > kToleratedWait + *compute_transmission_time(file_bytes, kToleratedRate);
}

void MirrorLagReporter::report_lag(const MirrorLag& lag) {
  if (!lag.outage) context_.problems.clear_problem(kMirrorUnavailable);
  if (lag.outage || !lag.is_excessive) context_.problems.clear_problem(kMirrorBehind);
  if (!lag.outage && lag.push_count == 0) return first_samples_.clear();
  for (const NodeId station : context_.cluster.list_nodes(Role::kStation)) {
    const NodeSummary* summary = summaries_.find_summary(station);
    if (summary == nullptr) continue;
    const Sample sample{context_.get_time(), summary->get_pinned_bytes()};
    Sample& first_sample = first_samples_.try_emplace(station, sample).first->second;
    if (sample.pinned_bytes < first_sample.pinned_bytes) first_sample = sample;
  }
  if (!lag.outage && !lag.is_excessive) return;
  context_.problems.report_problem(
      lag.outage ? kMirrorUnavailable : kMirrorBehind,
      {.message =
           fmt::format("the mirror {} is {}. Its lag is {}: {} pushes of {} bytes are not released. {}",
                       lag.store, lag.outage ? "unavailable: " + *lag.outage : "slow",
                       format_rounded_seconds(to_seconds(lag.longest_wait)), lag.push_count, lag.size_bytes,
                       forecast_station_storage()),
       .remedy = select_mirror_remedy(lag.cause, context_.get_name(context_.self))});
}

// A station's own trend covers a day, so the growth since the mirror fell behind is usually higher.
std::string MirrorLagReporter::forecast_station_storage() const {
  std::optional<std::pair<double, NodeId>> first_station;  // With the seconds until it is full.
  for (const auto& [station, first_sample] : first_samples_) {
    const NodeSummary* summary = summaries_.find_summary(station);
    if (summary == nullptr) continue;
    const std::uint64_t pinned_bytes = summary->get_pinned_bytes();
    const double bytes_per_second =
        std::max<double>(summary->growth_bytes_per_second,
                         subtract_saturating(pinned_bytes, first_sample.pinned_bytes) /
                             std::max(1.0, to_seconds(context_.get_time() - first_sample.time)));
    if (bytes_per_second == 0) continue;
    const std::pair forecast(subtract_saturating(summary->capacity_bytes, pinned_bytes) / bytes_per_second,
                             station);
    first_station = std::min(forecast, first_station.value_or(forecast));
  }
  if (!first_station) return "No station is filling yet; once they are full, satellites can evict nothing";
  return fmt::format("Station {} is full in about {}, and then lets no satellite evict",
                     context_.get_name(first_station->second), format_rounded_seconds(first_station->first));
}

}  // namespace obt
