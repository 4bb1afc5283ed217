// The nodes of a status document, as text for a terminal.
#pragma once

#include "api/json.h"

namespace obt {

std::string format_node_table(const Json& nodes, WallTime now);
// For a large fleet: how many nodes have each version, another plan or an unusual state.
std::string format_node_digest(const Json& nodes);

}  // namespace obt
