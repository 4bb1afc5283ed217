// Reads and writes the table of the predicted links between orbital nodes.
#pragma once

#include "base/config/text_file.h"
#include "format/plan/contact_plan.h"

namespace obt {

// Both read the columns node,peer,start,end,mbps, and throw kInvalidArgument with the file, line and cause.
std::vector<Crosslink> read_crosslink_file(const TextSource& source, const ClusterConfig& cluster);
// It skips a row for which resolve_name returns nullopt.
std::vector<Crosslink> read_crosslink_table(
    const TextSource& source, const std::function<std::optional<NodeId>(std::string_view)>& resolve_name);

// Omits the crosslinks of nodes that have left `cluster`.
std::string format_crosslinks(std::span<const Crosslink> crosslinks, const ClusterConfig& cluster);

}  // namespace obt
