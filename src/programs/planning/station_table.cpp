#include "programs/planning/station_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <set>
#include <sstream>

#include "base/config/csv_table.h"
#include "base/config/text_values.h"
#include "format/plan/plan_file.h"
#include "programs/planning/station_columns.h"

namespace obt {
namespace {

constexpr double kMaximumAntennaCount = 1000;
constexpr Duration kMaximumStationDuration = 24h;

// Accepts "-25.9", "25,9° S", "S 25 54 00" and "25°54'00\"S". No angle reaches 1,000, so a comma is a decimal
// comma. `hemispheres` has the positive letter first.
double parse_angle(std::string_view field, std::string_view hemispheres) {
  std::string text = to_lower_case(field);
  boost::replace_all(text, "\u2212", "-");
  boost::replace_all(text, ",", ".");
  const bool has_minus_sign = text.starts_with('-');
  const bool is_hemisphere_first = hemispheres.find(text.front()) != hemispheres.npos;
  const std::size_t hemisphere_index = hemispheres.find(is_hemisphere_first ? text.front() : text.back());
  if (hemisphere_index != hemispheres.npos) text.erase(is_hemisphere_first ? 0 : text.size() - 1, 1);
  for (const char* unit : {"\u00b0", "\u00ba", "\u2032", "\u2033", "\u2019", "\u201d", "'", "\"", ":"})
    boost::replace_all(text, unit, " ");
  std::istringstream stream(text);
  const std::vector<std::string> terms{std::istream_iterator<std::string>(stream), {}};
  const bool has_two_signs = hemisphere_index != hemispheres.npos && text.find('-') != text.npos;
  const auto has_fraction = [](const std::string& term) { return term.find('.') != term.npos; };
  if (text.find_first_of("0123456789") == text.npos || terms.size() > 3 || has_two_signs ||
      std::any_of(terms.begin(), terms.end() - 1, has_fraction))
    throw Error(ErrorCode::kInvalidArgument, "'{}' is not an angle, such as -25.9 or 25 54 00 S", field);
  double degrees = std::abs(parse_number(terms[0]));
  for (std::size_t index = 1; index < terms.size(); ++index)
    degrees += parse_bounded_number(terms[index], 0, 60) / std::pow(60, index);
  return has_minus_sign || hemisphere_index == 1 ? -degrees : degrees;
}

double read_angle(const CsvRow& row, std::string_view column, double minimum, double maximum,
                  std::string_view hemispheres = {}) {
  return row.parse_field(column, [&](std::string_view field) {
    const double degrees = parse_angle(field, hemispheres);
    if (degrees < minimum || degrees > maximum) throw make_range_error(field, minimum, maximum, "degrees");
    return degrees;
  });
}

void read_site(const CsvRow& row, Site& site) {
  site.latitude_degrees = read_angle(row, "latitude", -90, 90, "ns");
  site.longitude_degrees = read_angle(row, "longitude", -180, 360, "ew");
  if (row.has_value("altitude_m")) {
    row.reject_ambiguous_point("altitude_m");
    site.altitude_metres = row.get_number("altitude_m", -500, 30'000, "m");
  }
  if (row.has_value("altitude_km"))
    site.altitude_metres = 1000 * row.get_number("altitude_km", -0.5, 30, "km");
  if (row.has_value("altitude_ft"))
    site.altitude_metres = 0.3048 * row.get_number("altitude_ft", -1500, 90'000, "ft");
  if (row.has_value("minimum_elevation"))
    site.minimum_elevation_degrees = read_angle(row, "minimum_elevation", -5, 90);
}

Duration read_station_duration(const CsvRow& row, std::string_view column) {
  const Duration duration = row.get_duration(column);
  if (duration <= kMaximumStationDuration) return duration;
  throw Error(ErrorCode::kInvalidArgument, "column {}: {} exceeds {} seconds", column, row.get_text(column),
              kMaximumStationDuration / 1s);
}

void read_antennas(const CsvRow& row, Station& station) {
  const double antenna_count = row.get_number("antenna_count", 0, kMaximumAntennaCount);
  if (antenna_count != std::floor(antenna_count))
    throw Error(ErrorCode::kInvalidArgument, "column antenna_count: {} is not an integer",
                row.get_text("antenna_count"));
  station.antenna_count = static_cast<std::uint32_t>(antenna_count);
  if (row.has_value("setup_s")) station.setup = read_station_duration(row, "setup_s");
  if (row.has_value("minimum_contact_s"))
    station.minimum_contact = read_station_duration(row, "minimum_contact_s");
  if (row.has_value("lead_time_s")) station.lead_time = row.get_duration("lead_time_s");
  if (row.has_value("whole_passes")) station.books_whole_passes = row.get_boolean("whole_passes");
  if (row.has_value("price")) station.price = row.get_number("price", 0, kMaximumPrice);
  if (row.has_value("failure_percent"))
    station.failure_probability = row.get_number("failure_percent", 0, 100, "%") / 100;
}

}  // namespace

std::vector<Station> read_station_table(const TextSource& source, StationColumns columns,
                                        const Station& defaults, std::vector<std::string>* warnings) {
  const std::vector<std::string_view> site_columns = {"station", "latitude", "longitude"};
  const std::vector<std::string_view> antenna_columns = {"station", "antenna_count", "setup_s"};
  std::vector<Station> stations;
  NameIndex names;
  std::set<std::string> unused_columns;
  read_csv_table(
      source, columns == StationColumns::kSite ? site_columns : antenna_columns,
      [&](const CsvRow& row) {
        Station& station = stations.emplace_back(defaults);
        station.name = row.get_required_text("station");
        names.add_unique_name(station.name);
        columns == StationColumns::kSite ? read_site(row, station.site) : read_antennas(row, station);
        if (row.has_value("downlink_mbps")) station.downlink = row.get_mbps("downlink_mbps");
        if (row.has_value("uplink_mbps")) station.uplink = row.get_mbps("uplink_mbps");
        for (const std::string& name : list_unused_station_columns(row, columns == StationColumns::kSite))
          unused_columns.insert(name);
      },
      rename_station_columns);
  if (warnings != nullptr && !unused_columns.empty())
    warnings->push_back(
        fmt::format("{} has unused columns: {}", source.path.string(), fmt::join(unused_columns, ", ")));
  if (stations.empty()) throw Error(ErrorCode::kInvalidArgument, "{} has no stations", source.path.string());
  return stations;
}

void read_unavailable_periods(const TextSource& source, std::vector<Station>& stations) {
  const NameIndex names = index_station_names(stations);
  read_csv_table(source, {"station", "start", "end"}, [&](const CsvRow& row) {
    TimeInterval period{row.parse_field("start", parse_date_or_time),
                        row.parse_field("end", parse_date_or_time)};
    if (is_date(row.get_text("end"))) period.end += 24h;  // The last day is included.
    if (period.end <= period.start) throw make_interval_error(row.get_text("start"), row.get_text("end"));
    stations[get_station_index(names, row.get_required_text("station"))].unavailable_periods.push_back(
        period);
  });
  for (Station& station : stations) std::ranges::sort(station.unavailable_periods);
}

NameIndex index_station_names(std::span<const Station> stations) {
  NameIndex names;
  for (const Station& station : stations) names.add_name(station.name);
  return names;
}

std::uint32_t get_station_index(const NameIndex& names, std::string_view name) {
  if (const std::optional<std::uint32_t> index = names.find_index(name)) return *index;
  throw Error(ErrorCode::kInvalidArgument, "the stations table has no station named '{}'", name);
}

}  // namespace obt
