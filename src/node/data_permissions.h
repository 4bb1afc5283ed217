// Who may change what in a node's data directory.
#pragma once

#include "config/cluster_config.h"

namespace obt {

// Lets the node's group, which training jobs join, delete pulled files as far as the umask allows, and change
// nothing else. PosixFileSystem passes these permissions on to new directories.
void restrict_data_directory(const NodeConfig& node);

}  // namespace obt
