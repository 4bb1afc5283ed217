#include "programs/cli/orbit_arguments.h"

#include <set>

#include "programs/cli/plan_output.h"
#include "programs/planning/orbit/orbit_file.h"

namespace obt {
namespace {

bool has_catalog_number(const Satellite& satellite, std::string_view text) try {
  return satellite.element_sets.front().catalog_number == parse_alpha_5_number(text);
} catch (const Error&) {
  return false;
}

void rename_satellites(std::vector<Satellite>& satellites, const std::vector<std::string>& mappings) {
  for (const std::string& mapping : mappings) {
    const NameMapping names = parse_name_mapping(mapping);
    const auto satellite = std::ranges::find_if(satellites, [&](const Satellite& candidate) {
      return to_lower_case(candidate.name) == to_lower_case(names.old_name) ||
             has_catalog_number(candidate, names.old_name);
    });
    if (satellite == satellites.end())
      throw UsageError(fmt::format("--map: no object has the name or catalog number '{}'", names.old_name));
    satellite->name = names.new_name;
  }
}

}  // namespace

void OrbitArguments::add_options(Command& command) {
  command.add_option("orbits", &orbits_path, "A TLE file, or an OMM file as KVN, XML, JSON or CSV")
      .set_required();
  command.add_option("--start", &start, "ISO 8601, or 'now'").set_value_name("TIME").show_default();
  command.add_option("--duration", &duration, "The length of the period")
      .set_value_name("DURATION")
      .show_default();
  command.add_option("--map", &mappings, "Rename the object with this name or catalog number; repeatable")
      .set_value_name("OLD=NEW");
}

TimeInterval OrbitArguments::parse_period() const {
  const WallTime start_time = parse_option("--start", start, parse_time_or_now);
  return {start_time, start_time + parse_option("--duration", duration, parse_duration)};
}

std::vector<Satellite> OrbitArguments::read_satellites(std::vector<std::string>* warnings) const {
  std::vector<Satellite> satellites = read_orbit_file(orbits_path, warnings);
  rename_satellites(satellites, mappings);
  std::set<std::string> names;
  for (const Satellite& satellite : satellites) {
    if (!names.insert(to_lower_case(satellite.name)).second)
      throw UsageError(fmt::format("two objects are named '{}'; --map renames one", satellite.name));
  }
  return satellites;
}

}  // namespace obt
