#include "programs/planning/station_columns.h"

#include <algorithm>
#include <regex>

namespace obt {
namespace {

struct StationColumn {
  std::string_view name;
  std::vector<std::regex> synonyms;  // Of the normalized name, most certain first.
};

const std::vector<StationColumn>& get_station_columns() {
  using std::regex;
  static const std::string degrees = "(in)?(decimal)?(deg|degs|degrees?|dd|dms)?";
  static const std::string altitude = "(site|station)?(alt|altitude|height)(asl|amsl|msl)?(in)?";
  static const std::string seconds = "(time)?(s|sec|seconds)?";
  static const std::vector<StationColumn> columns = {
      {"station",
       {regex("(ground)?station(name)?|gs(name)?"), regex("(site)?name"), regex("site|facility"),
        regex("((ground)?station|site|gs)?(id|code)"), regex("location(name)?")}},
      {"latitude", {regex("(geodetic|site|station)?lat(itude)?" + degrees + "(n|north)?(wgs84)?")}},
      {"longitude",
       {regex("(geodetic|site|station|east)?(lon|lng|long|longitude)" + degrees + "(e|east)?(wgs84)?")}},
      {"altitude_m", {regex("(" + altitude + "|elev|elevation)(m|masl|meters|metres)"), regex(altitude)}},
      {"altitude_km", {regex("(" + altitude + "|elev|elevation)km")}},
      {"altitude_ft", {regex("(" + altitude + "|elev|elevation)(ft|feet)")}},
      {"minimum_elevation",
       {regex("((min|minimum)(el|elev|elevation|horizon)|(el|elev|elevation)(min|minimum|limit|cutoff)|"
              "(el|elev|elevation|horizon)?mask)(angle)?" +
              degrees),
        regex("(el|elev|elevation)(angle)?(deg|degrees)")}},
      {"antenna_count", {regex("(num|numberof|n)?antenna[se]")}},
      {"setup_s", {regex("(setup|turnaround)" + seconds)}},
      {"minimum_contact_s", {regex("min(imum)?contact" + seconds)}},
      {"lead_time_s", {regex("lead" + seconds)}},
      {"whole_passes"},
      {"price"},
      {"failure_percent"},
      {"downlink_mbps"},
      {"uplink_mbps"}};
  return columns;
}

}  // namespace

void rename_station_columns(std::vector<std::string>& columns) {
  constexpr std::size_t kMaximumNameBytes = 64;
  for (const auto& [name, synonyms] : get_station_columns()) {
    for (const std::regex& synonym : synonyms) {
      if (std::ranges::count(columns, normalize_column(name)) > 0) break;
      const auto is_synonym = [&](const std::string& column) {
        return column.size() <= kMaximumNameBytes && std::regex_match(column, synonym);
      };
      std::ranges::replace_if(columns, is_synonym, normalize_column(name));
    }
  }
}

std::vector<std::string> list_unused_station_columns(const CsvRow& row, bool needs_site) {
  std::vector<std::string_view> known_columns;
  std::ranges::transform(get_station_columns(), std::back_inserter(known_columns), &StationColumn::name);
  const std::vector<std::string> names = row.list_other_columns(known_columns);
  static const std::regex mask_word("elev|mask|horizon");
  for (const std::string& name : names) {
    if (needs_site && !row.has_column("minimum_elevation") &&
        std::regex_search(normalize_column(name), mask_word)) {
      throw Error(ErrorCode::kInvalidArgument,
                  "column '{}' is ambiguous: name it minimum_elevation for a mask in degrees, or altitude_m "
                  "for a height",
                  name);
    }
  }
  return names;
}

}  // namespace obt
