#include "programs/cli/plan_schedule_report.h"

#include <fmt/format.h>

#include "base/config/csv_table.h"
#include "programs/cli/text_format.h"
#include "programs/planning/antenna_limits.h"

namespace obt {
namespace {

Json describe_prediction(const Prediction& prediction) {
  const auto describe_seconds = [](std::optional<Duration> duration) {
    return duration ? Json(to_seconds(*duration)) : Json();
  };
  return {{"mean_wait_s", describe_seconds(prediction.mean_wait)},
          {"p99_wait_s", describe_seconds(prediction.p99_wait)},
          {"mean_safe_age_s", describe_seconds(prediction.mean_safe_age)},
          {"unfinished_fraction", prediction.unfinished_fraction},
          {"antenna_minutes_per_day", prediction.daily_antenna_minutes},
          {"mean_uplink_bytes_per_day", std::llround(prediction.mean_daily_uplink_bytes)},
          {"minimum_uplink_bytes_per_day", std::llround(prediction.minimum_daily_uplink_bytes)}};
}

TableRow format_prediction(const std::string& label, const Prediction& prediction) {
  const auto format_optional = [](std::optional<Duration> duration) {
    return duration ? format_duration(*duration) : "-";
  };
  return {label,
          format_optional(prediction.mean_wait),
          format_optional(prediction.p99_wait),
          format_optional(prediction.mean_safe_age),
          fmt::format("{:.0f}", prediction.daily_antenna_minutes),
          format_bytes(prediction.mean_daily_uplink_bytes),
          format_bytes(prediction.minimum_daily_uplink_bytes)};
}

}  // namespace

ScheduleComparison compare_schedule(const SchedulingProblem& problem, const ContactSchedule& schedule) {
  return {
      predict_plan(problem, schedule.traffic, schedule.reservations),
      predict_plan(problem, problem.traffic, book_first_come(problem.passes, problem.stations, problem.slew)),
      predict_plan(problem, schedule.traffic, book_without_limits(problem))};
}

Json describe_comparison(const ScheduleComparison& comparison) {
  return {{"schedule", describe_prediction(comparison.schedule)},
          {"first_come", describe_prediction(comparison.first_come)},
          {"bound", describe_prediction(comparison.bound)}};
}

std::string format_comparison(const ScheduleComparison& comparison) {
  return format_table(
             {{"PREDICTED", "MEAN WAIT", "P99 WAIT", "SAFE AGE", "ANTENNA MIN/DAY", "UPLINK/DAY", "LOWEST"},
              format_prediction("this plan", comparison.schedule),
              format_prediction("first come", comparison.first_come),
              format_prediction("bound: unlimited antennas", comparison.bound)}) +
         "SAFE AGE is the mean age of a node's newest safe checkpoint. Uplink is for each node.\n";
}

Json describe_advice(const ContactSchedule& schedule, const PassNames& names) {
  Json records = Json::array();
  for (std::size_t node = 0; node < schedule.traffic.size(); ++node) {
    for (const ExpectedPush& push : schedule.traffic[node].pushes) {
      if (push.kind == PushKind::kCheckpoint)
        records.push_back({{"node", names.nodes.get_names()[node]}, {"time", format_time(push.time)}});
    }
  }
  return records;
}

Json describe_changes(const PlanChanges& changes, const PassNames& names, const ProviderContacts& provider) {
  Json records = Json::array();
  for (const auto& [action, passes] :
       {std::pair("cancel", &changes.cancelled), std::pair("book", &changes.booked)}) {
    for (const Pass& pass : *passes) {
      records.push_back({{"action", action},
                         {"node", names.nodes.get_names()[pass.node]},
                         {"station", names.stations.get_names()[pass.station]},
                         {"start", format_time(pass.start)},
                         {"end", format_time(pass.end)}});
      if (provider.has_offers()) records.back()["contact_id"] = provider.find_contact_id(pass);
    }
  }
  return records;
}

std::string format_csv_records(std::string_view header, const Json& records) {
  std::string text = fmt::format("{}\n", header);
  for (const Json& record : records) {
    std::vector<std::string> fields;
    for (const Json& value : record) fields.push_back(format_csv_field(value.get<std::string>()));
    text += fmt::format("{}\n", fmt::join(fields, ","));
  }
  return text;
}

}  // namespace obt
