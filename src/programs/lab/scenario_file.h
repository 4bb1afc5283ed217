// Reads and writes scenario directories (docs/lab.md).
#pragma once

#include "programs/lab/scenario.h"

namespace obt {

Scenario read_scenario(const Path& directory);  // Throws kInvalidArgument with the file, line and cause.
void write_scenario(const Scenario& scenario, const Path& directory);

// The keywords of the format, indexed by enumerator.
inline constexpr std::array<std::string_view, 9> kEventActionNames = {
    "kill", "pause", "partition", "wipe", "rollback", "corrupt", "clock_skew", "load_plan", "abandon"};
inline constexpr std::array<std::string_view, 3> kContentKindNames = {"random", "text", "checkpoint"};

inline std::string_view to_string(EventAction action) {
  return kEventActionNames.at(static_cast<int>(action));
}

}  // namespace obt
