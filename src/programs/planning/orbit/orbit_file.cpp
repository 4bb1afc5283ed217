#include "programs/planning/orbit/orbit_file.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>
#include <utility>

#include "base/config/text_values.h"

namespace obt {
namespace {

std::string format_identity(const ElementSet& elements) {
  return elements.catalog_number ? std::to_string(*elements.catalog_number) : elements.name;
}

bool is_placeholder(const ElementSet& elements) {
  const std::uint32_t number = elements.catalog_number.value_or(0);
  return number <= 1 || number == 12'345 || std::to_string(number).starts_with("99999");
}

bool may_be_same_object(const ElementSet& first, const ElementSet& second) {
  const double days = to_seconds(second.epoch - first.epoch) / to_seconds(24h);
  const double node_degrees =
      std::remainder(second.ascending_node_degrees - first.ascending_node_degrees, 360);
  const double phase_degrees =
      std::remainder(node_degrees + second.perigee_argument_degrees + second.mean_anomaly_degrees -
                         first.perigee_argument_degrees - first.mean_anomaly_degrees -
                         180 * (first.revolutions_per_day + second.revolutions_per_day) * days,
                     360);
  const double tolerance_degrees = 5 + 30 * days;  // Above what the Earth's oblateness causes.
  const bool is_inclined = first.inclination_degrees > 5;
  return std::abs(second.inclination_degrees - first.inclination_degrees) < 2 + days &&
         std::abs(phase_degrees) < tolerance_degrees &&
         (!is_inclined || std::abs(node_degrees) < tolerance_degrees);
}

// Objects that are not in the catalog yet often share a placeholder number, and differ only by name. A
// catalogued object may change its name, but not return to an earlier one or have two at one epoch.
bool has_shared_number(const std::vector<ElementSet>& sets_by_epoch) {
  std::set<std::string> names;
  const ElementSet* previous = nullptr;
  for (const ElementSet& elements : sets_by_epoch) {
    if (elements.name.empty()) continue;
    const bool is_new_name = names.insert(elements.name).second;
    if (previous != nullptr && previous->name != elements.name &&
        (is_placeholder(elements) || !is_new_name || previous->epoch == elements.epoch ||
         !may_be_same_object(*previous, elements)))
      return true;
    previous = &elements;
  }
  return false;
}

std::vector<Satellite> group_element_sets(std::vector<ElementSet> element_sets) {
  std::ranges::stable_sort(element_sets, {}, &ElementSet::epoch);
  std::map<std::string, std::vector<ElementSet>> sets_by_identity;
  for (const ElementSet& elements : element_sets)
    sets_by_identity[format_identity(elements)].push_back(elements);
  std::vector<Satellite> satellites;
  for (const auto& [identity, sets] : sets_by_identity) {
    const bool is_shared = has_shared_number(sets);
    std::map<std::string, Satellite> objects;
    for (const ElementSet& elements : sets) {
      Satellite& satellite =
          objects.try_emplace(is_shared ? elements.name : "", Satellite{identity}).first->second;
      if (!elements.name.empty()) satellite.name = elements.name;
      if (elements.name.empty() && is_placeholder(elements) && !satellite.element_sets.empty() &&
          !may_be_same_object(satellite.element_sets.back(), elements))
        throw Error(ErrorCode::kInvalidArgument, "different objects share the number {}: give each a name",
                    identity);
      satellite.element_sets.push_back(elements);
    }
    for (auto& [name, satellite] : objects) satellites.push_back(std::move(satellite));
  }
  return satellites;
}

// A new satellite has a temporary catalog number first, and a file may have its elements under both numbers.
void report_renumbered_objects(const std::vector<Satellite>& satellites, std::vector<std::string>& warnings) {
  std::map<std::string, const ElementSet*> elements_by_name;
  for (const Satellite& satellite : satellites) {
    const ElementSet& elements = satellite.element_sets.back();
    const ElementSet* other = std::exchange(elements_by_name[to_lower_case(satellite.name)], &elements);
    if (other == nullptr) continue;
    if (other->epoch < elements.epoch ? may_be_same_object(*other, elements)
                                      : may_be_same_object(elements, *other)) {
      warnings.push_back(
          fmt::format("objects {} and {} are both named '{}' and have similar orbits, but count as two "
                      "nodes: if they are one satellite, remove the older number",
                      format_identity(*other), format_identity(elements), satellite.name));
    }
  }
}

}  // namespace

void validate_ephemeris_type(std::string_view text) {
  if (text == "4" || text == "4.0")
    throw Error(ErrorCode::kInvalidArgument, "4 is SGP4-XP, and only SGP4 is supported");
}

std::vector<Satellite> read_orbit_file(const Path& path, std::vector<std::string>* warnings) {
  const std::string text = replace_no_break_spaces(read_text_file(path));
  std::vector<Satellite> satellites =
      group_element_sets(is_omm_text(text) ? read_omm_text({path, text}) : read_tle_text({path, text}));
  if (satellites.empty())
    throw Error(ErrorCode::kInvalidArgument, "{} has no TLE or OMM element set", path.string());
  if (warnings != nullptr) report_renumbered_objects(satellites, *warnings);
  std::map<std::string, int> name_counts;
  for (const Satellite& satellite : satellites) ++name_counts[to_lower_case(satellite.name)];
  for (Satellite& satellite : satellites) {
    if (name_counts[to_lower_case(satellite.name)] > 1)
      satellite.name += "-" + format_identity(satellite.element_sets.front());
  }
  return satellites;
}

}  // namespace obt
