// No gateway follows the pull log of a node that has left cluster.toml, but the references of its pending
// restores still prevent the deletion of their files.
#pragma once

#include "archive/object_store/object_store.h"
#include "archive/status/submission.h"
#include "base/config/cluster_config.h"

namespace obt {

// Logs the abandonment of such a restore, unless it has an outcome, and returns its final status. Returns
// nullopt for any other transfer. Blocks and throws Error.
std::optional<TransferStatus> abandon_restore_of_removed_node(ObjectStore& store,
                                                              const ClusterConfig& cluster,
                                                              const Abandonment& abandonment, WallTime time);

}  // namespace obt
