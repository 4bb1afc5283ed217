// Finds what is suspicious in a plan that reads without errors.
#pragma once

#include "format/plan/plan_file.h"

namespace obt {

// `nodes` have the ids of `crosslinks`.
std::vector<std::string> list_plan_warnings(std::vector<PlanRow> rows, std::span<const Crosslink> crosslinks,
                                            std::span<const NodeConfig> nodes, WallTime now);

}  // namespace obt
