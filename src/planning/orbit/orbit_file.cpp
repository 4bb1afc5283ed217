#include "planning/orbit/orbit_file.h"

#include <algorithm>
#include <map>

#include "config/text_values.h"

namespace obt {
namespace {

std::string format_identity(const ElementSet& elements) {
  return elements.catalog_number ? std::to_string(*elements.catalog_number) : elements.name;
}

// Objects that are not in the catalog yet often share a placeholder number, and differ only by name.
bool has_shared_number(const std::vector<ElementSet>& sets_by_epoch) {
  return std::ranges::adjacent_find(sets_by_epoch, [](const ElementSet& first, const ElementSet& second) {
           return first.epoch == second.epoch && first.name != second.name && !first.name.empty() &&
                  !second.name.empty();
         }) != sets_by_epoch.end();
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
      satellite.element_sets.push_back(elements);
    }
    for (auto& [name, satellite] : objects) satellites.push_back(std::move(satellite));
  }
  return satellites;
}

}  // namespace

std::vector<Satellite> read_orbit_file(const Path& path) {
  const std::string text = replace_no_break_spaces(read_text_file(path));
  std::vector<Satellite> satellites =
      group_element_sets(is_omm_text(text) ? read_omm_text({path, text}) : read_tle_text({path, text}));
  if (satellites.empty())
    throw Error(ErrorCode::kInvalidArgument, "{} has no TLE or OMM element set", path.string());
  std::map<std::string, int> name_counts;
  for (const Satellite& satellite : satellites) ++name_counts[to_lower_case(satellite.name)];
  for (Satellite& satellite : satellites) {
    if (name_counts[to_lower_case(satellite.name)] > 1)
      satellite.name += "-" + format_identity(satellite.element_sets.front());
  }
  return satellites;
}

}  // namespace obt
