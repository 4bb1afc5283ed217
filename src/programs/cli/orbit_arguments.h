// The arguments of the commands that compute a plan from orbits.
#pragma once

#include "programs/cli/command.h"
#include "programs/planning/orbit/element_set.h"
#include "programs/planning/time_interval.h"

namespace obt {

struct OrbitArguments {
  Path orbits_path;
  std::string start = "now";
  std::string duration = "24h";
  std::vector<std::string> mappings;

  void add_options(Command& command);
  TimeInterval parse_period() const;
  std::vector<Satellite> read_satellites(
      std::vector<std::string>* warnings = nullptr) const;  // With unique names, after --map.
};

}  // namespace obt
