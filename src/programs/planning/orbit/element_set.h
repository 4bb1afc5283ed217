// The mean orbital elements of one object at one epoch, in the units of a TLE.
#pragma once

#include <string>
#include <vector>

#include "base/core/units.h"

namespace obt {

struct ElementSet {
  std::string name;  // May be empty.
  std::optional<std::uint32_t> catalog_number;
  WallTime epoch;
  double revolutions_per_day = 0;
  double eccentricity = 0;
  double inclination_degrees = 0;
  double ascending_node_degrees = 0;
  double perigee_argument_degrees = 0;
  double mean_anomaly_degrees = 0;
  double drag_term = 0;  // B*, in inverse Earth radii.
};

struct Satellite {
  std::string name;
  std::vector<ElementSet> element_sets;  // At least one, sorted by epoch.
};

}  // namespace obt
