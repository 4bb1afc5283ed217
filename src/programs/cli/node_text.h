// The nodes of a status document, as text for a terminal.
#pragma once

#include "api/json.h"

namespace obt {

std::string format_node_table(const Json& nodes, WallTime now);
// For a large fleet: how many nodes have each version, another plan or an unusual state.
std::string format_node_digest(const Json& nodes);
std::string format_fleet_state(const Json& page);  // Names the nodes that lack the fleet document's version.
std::string format_name_list(std::span<const std::string> names, std::size_t limit);

}  // namespace obt
