#include "format/plan/import/plan_builder.h"

#include <cmath>
#include <set>

#include "base/config/text_values.h"

namespace obt {
namespace {

template <typename Value>
Value require_option(const std::optional<Value>& value, std::string_view cause, std::string_view option) {
  if (!value) throw Error(ErrorCode::kInvalidArgument, "{}: pass {}", cause, option);
  return *value;
}

}  // namespace

WallTime PlanBuilder::get_epoch() const {
  return require_option(options_.epoch, "the file has relative times", "--epoch TIME or --epoch now");
}

BitRate PlanBuilder::get_default_downlink() const {
  return require_option(options_.downlink, "the file gives no downlink rate", "--downlink-mbps");
}

BitRate PlanBuilder::get_default_uplink() const {
  return require_option(options_.uplink, "the file gives no uplink rate", "--uplink-mbps");
}

std::string PlanBuilder::map_name(const std::string& name) const {
  const auto entry = options_.names.find(name);
  return entry == options_.names.end() ? name : entry->second;
}

std::optional<Role> PlanBuilder::find_role(const std::string& name) const {
  auto entry = options_.roles.find(map_name(name));
  if (entry == options_.roles.end()) entry = options_.roles.find(name);
  return entry == options_.roles.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<std::string> PlanBuilder::find_default_name(Role role) const {
  if (auto name = role == Role::kOrbital ? options_.default_node : options_.default_station) return name;
  const auto has_role = [&](const auto& entry) { return entry.second == role; };
  if (std::ranges::count_if(options_.roles, has_role) != 1) return std::nullopt;
  return std::ranges::find_if(options_.roles, has_role)->first;
}

bool PlanBuilder::is_space_link(const std::string& first, const std::string& second) const {
  const std::optional<Role> first_role = find_role(first);
  const std::optional<Role> second_role = find_role(second);
  return first_role != Role::kArchive && second_role != Role::kArchive &&
         (!first_role || first_role != second_role);
}

std::optional<bool> PlanBuilder::is_first_orbital(const std::string& first, const std::string& second) const {
  if (const std::optional<Role> role = find_role(first)) return role == Role::kOrbital;
  if (const std::optional<Role> role = find_role(second)) return role != Role::kOrbital;
  return std::nullopt;
}

void PlanBuilder::add_row(PlanRow row) {
  row.node = map_name(row.node);
  row.station = map_name(row.station);
  result_.rows.push_back(std::move(row));
}

void PlanBuilder::add_pass(const std::string& node, const std::string& station, WallTime start, WallTime end,
                           std::optional<Offer> offer) {
  if (start == end) {  // The edge of a report's interval may have clipped it.
    return add_warning(fmt::format("skipped the pass of {} over {} at {}, because its duration is 0", node,
                                   station, format_time(start)));
  }
  if (end < start) throw make_interval_error(format_time(start), format_time(end));
  add_row({node, station, start, end, get_default_downlink(), get_default_uplink(), 0, std::move(offer)});
}

void PlanBuilder::warn_of_assumed_roles(const std::string& node, const std::string& station) {
  add_warning(fmt::format(
      "assumed that {} is the orbital node and {} the station; --station NAME or --cluster sets the roles",
      node, station));
}

void PlanBuilder::warn_of_invalid_names() {
  std::set<std::string_view> names;
  for (const PlanRow& row : result_.rows) names.insert({row.node, row.station});
  for (const std::string_view name : names) {
    try {
      validate_node_name(name);
    } catch (const Error& error) {
      add_warning(fmt::format("{}; --map OLD=NEW renames it", error.what()));
    }
  }
}

ImportResult PlanBuilder::take_result() {
  if (result_.rows.empty()) add_warning("the file has no usable contact, so the plan is empty");
  warn_of_invalid_names();
  std::ranges::stable_sort(result_.rows, {}, &PlanRow::start);
  return std::move(result_);
}

WallTime parse_time_offset(WallTime origin, std::string_view text, TimeUnit unit) {
  constexpr double kMaximumUnixSeconds = 7e9;  // In the year 2191.
  const double seconds = parse_number(text) * unit.seconds;
  const double unix_seconds = to_seconds(origin.time_since_epoch()) + seconds;
  if (unix_seconds < 0 || unix_seconds > kMaximumUnixSeconds) {
    throw Error(ErrorCode::kInvalidArgument, "{} {} after {} is out of range", text, unit.name,
                format_time(origin));
  }
  return origin + std::chrono::milliseconds(std::llround(seconds * 1000));
}

}  // namespace obt
