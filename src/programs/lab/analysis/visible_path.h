// Reads the layout of visible files.
#pragma once

#include <functional>

#include "programs/lab/analysis/observation.h"

namespace obt {

// `path` ends with NODE/STREAM/SEQUENCE/NAME, or with inbox/STREAM/SEQUENCE/NAME if inbox_node is a node.
// Returns nullopt if it does not.
std::optional<ObservedFile> parse_visible_path(const ClusterConfig& cluster, const Path& path,
                                               NodeId inbox_node);

// A listing may miss an entry that is created during it, yet contain a later one, which would look like
// publication out of order. This lists twice, and returns the names up to the first listing's last.
std::vector<std::string> list_names_without_gaps(
    const std::function<std::vector<std::string>()>& list_sorted_names);

}  // namespace obt
