// Who may change what in a node's data directory.
#pragma once

#include "base/config/cluster_config.h"
#include "base/platform/posix_file_system.h"

namespace obt {

// Lets the node's group, which training jobs join, read and delete pulled files as far as the umask allows,
// and access nothing else.
void restrict_data_directory(const ClusterConfig& cluster, const NodeConfig& node);
// They pass these permissions on to new files and directories, and distrust whatever a job may have changed.
PosixFileSystemOptions create_file_system_options(const NodeConfig& node, Duration sync_delay);

}  // namespace obt
