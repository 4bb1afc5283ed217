#include "planning/station_table.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>

#include "config/csv_table.h"
#include "config/text_values.h"
#include "plan/plan_file.h"

namespace obt {
namespace {

constexpr double kMaximumAntennaCount = 1000;
constexpr Duration kMaximumStationDuration = 24h;

// Accepts "-25.9" and "25,9° S". No angle reaches 1,000, so a comma is a decimal comma.
// `hemispheres` has the positive letter first.
double parse_angle(std::string_view field, std::string_view hemispheres) {
  std::string text(field);
  boost::replace_all(text, "\u2212", "-");
  boost::replace_all(text, "\u00b0", " ");
  boost::replace_all(text, ",", ".");
  const std::size_t hemisphere_index = hemispheres.find(to_lower_case(text).back());
  if (hemisphere_index == hemispheres.npos || std::isdigit(static_cast<unsigned char>(text.front())) == 0)
    return parse_number(text);
  text.pop_back();
  return hemisphere_index == 0 ? parse_number(text) : -parse_number(text);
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
  if (row.has_value("whole_passes")) station.books_whole_passes = row.get_boolean("whole_passes");
  if (row.has_value("price")) station.price = row.get_number("price", 0, kMaximumPrice);
  if (row.has_value("failure_percent"))
    station.failure_probability = row.get_number("failure_percent", 0, 100, "%") / 100;
}

}  // namespace

std::vector<Station> read_station_table(const TextSource& source, StationColumns columns,
                                        const Station& defaults) {
  const std::vector<std::string_view> site_columns = {"station", "latitude", "longitude"};
  const std::vector<std::string_view> antenna_columns = {"station", "antenna_count", "setup_s"};
  std::vector<Station> stations;
  NameIndex names;
  read_csv_table(
      source, columns == StationColumns::kSite ? site_columns : antenna_columns, [&](const CsvRow& row) {
        Station& station = stations.emplace_back(defaults);
        station.name = row.get_required_text("station");
        names.add_unique_name(station.name);
        columns == StationColumns::kSite ? read_site(row, station.site) : read_antennas(row, station);
      });
  if (stations.empty()) throw Error(ErrorCode::kInvalidArgument, "{} has no stations", source.path.string());
  return stations;
}

void read_unavailable_periods(const TextSource& source, std::vector<Station>& stations) {
  const NameIndex names = index_station_names(stations);
  read_csv_table(source, {"station", "start", "end"}, [&](const CsvRow& row) {
    const TimeInterval period{row.parse_field("start", parse_time), row.parse_field("end", parse_time)};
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
