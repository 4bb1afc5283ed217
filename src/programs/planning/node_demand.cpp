#include "programs/planning/node_demand.h"

#include <cmath>
#include <numbers>

#include "base/config/csv_table.h"
#include "programs/planning/name_index.h"

namespace obt {
namespace {

constexpr Duration kDefaultPushJitter = 2min;
constexpr int kMinimumIntervalPerDefaultJitter = 30;
constexpr Duration kMinimumPushInterval = 1ms;
// More frequent pushes are grouped, unless the period has only a few.
constexpr Duration kGroupInterval = 20min;
constexpr int kMinimumGroupCount = 32;

std::variant<std::monostate, WallTime, Duration> read_first_push(const CsvRow& row) {
  constexpr Duration kMinimumUnixTime = 1'000'000'000s;
  const std::string_view text = row.get_text("first_push");
  if (text.empty()) return {};
  if (text.size() == std::to_string(kMinimumUnixTime / 1s).size() &&
      text.find_first_not_of("0123456789") == text.npos)
    return WallTime(
        from_seconds(row.get_number("first_push", 0, 7 * to_seconds(kMinimumUnixTime), "Unix seconds")));
  const bool has_date =
      text.ends_with('Z') || (text.find(':') != text.npos && text.find_first_of("T ") != text.npos);
  if (has_date) return row.parse_field("first_push", parse_time);
  return row.get_duration("first_push");
}

NodeDemand parse_demand_row(const CsvRow& row) {
  NodeDemand demand{.node = std::string(row.get_required_text("node")), .first_push = read_first_push(row)};
  const bool has_daily_volume = !row.has_value("push_bytes") && row.has_column("push_per_day");
  if (!has_daily_volume && !row.has_column("push_bytes"))
    throw Error(ErrorCode::kInvalidArgument,
                "the table needs the columns push_interval and push_bytes, or push_per_day");
  demand.push_bytes = row.get_byte_size(has_daily_volume ? "push_per_day" : "push_bytes");
  if (demand.push_bytes > 0 && (!has_daily_volume || row.has_value("push_interval")))
    demand.push_interval = row.get_duration("push_interval");
  if (demand.push_interval < kMinimumPushInterval)
    throw Error(ErrorCode::kInvalidArgument, "column push_interval: {} is shorter than 1 ms",
                row.get_text("push_interval"));
  if (has_daily_volume) demand.push_bytes *= to_seconds(demand.push_interval) / to_seconds(24h);
  if (row.has_value("pull_per_day")) demand.pull_bytes_per_day = row.get_byte_size("pull_per_day");
  if (row.has_value("push_jitter")) demand.push_jitter = row.get_duration("push_jitter");
  if (row.has_value("compression_ratio"))
    demand.push_compression_ratio = row.get_number("compression_ratio", 1, 1e6);
  return demand;
}

WallTime find_first_push(const NodeDemand& demand, WallTime start) {
  if (const auto* offset = std::get_if<Duration>(&demand.first_push)) return start + *offset;
  const auto* time = std::get_if<WallTime>(&demand.first_push);
  if (time == nullptr) return start + demand.push_interval / 2;
  if (*time >= start) return *time;
  return start + (demand.push_interval - (start - *time) % demand.push_interval) % demand.push_interval;
}

// Half the width of the uniform distribution with that standard deviation, up to half the interval.
Duration compute_spread(double deviation_seconds, Duration interval) {
  return from_seconds(std::min(std::numbers::sqrt3 * deviation_seconds, to_seconds(interval) / 2));
}

}  // namespace

std::vector<NodeDemand> read_demand_table(const TextSource& source,
                                          const std::function<void(const std::string&)>& validate_node) {
  std::vector<NodeDemand> demands;
  NameIndex names;
  read_csv_table(source, {"node", "pull_per_day"}, [&](const CsvRow& row) {
    demands.push_back(parse_demand_row(row));
    names.add_unique_name(demands.back().node);
    if (validate_node) validate_node(demands.back().node);
  });
  return demands;
}

Traffic compute_traffic(const NodeDemand& demand, TimeInterval period) {
  const Duration group_interval = std::min(kGroupInterval, period.get_duration() / kMinimumGroupCount);
  const std::int64_t group_size = std::max<std::int64_t>(1, group_interval / demand.push_interval);
  const Duration interval = group_size * demand.push_interval;
  Traffic traffic{.push_interval = interval,
                  .pull_payload_bytes =
                      demand.pull_backlog_bytes + demand.compute_daily_pull_payload() * period.count_days()};
  if (demand.push_backlog_bytes > 0)
    traffic.pushes.push_back(
        {.time = period.start, .payload_bytes = demand.push_backlog_bytes, .kind = PushKind::kBacklog});
  if (demand.push_bytes == 0) return traffic;

  const bool has_known_times = group_size == 1 && !std::holds_alternative<std::monostate>(demand.first_push);
  const double jitter = to_seconds(
      demand.push_jitter.value_or(std::min(kDefaultPushJitter, interval / kMinimumIntervalPerDefaultJitter)));
  double deviation = jitter;
  for (WallTime time = find_first_push(demand, period.start) + (interval - demand.push_interval) / 2;
       time < period.end; time += interval) {
    deviation = std::hypot(deviation, to_seconds(demand.interval_jitter));
    traffic.pushes.push_back({.time = time,
                              .spread = has_known_times ? compute_spread(deviation, interval) : interval / 2,
                              .advised_spread = compute_spread(jitter, interval),
                              .payload_bytes = group_size * demand.push_bytes / demand.push_compression_ratio,
                              .kind = group_size == 1 ? PushKind::kCheckpoint : PushKind::kGroup});
  }
  return traffic;
}

}  // namespace obt
