// A gateway keeps every payload key that it has loaded, so that replacing the whole key directory strands no
// push that only the ground still holds.
#pragma once

#include "base/core/file_system.h"
#include "base/security/key_files.h"

namespace obt {

// Stores the node's payload keys in its data directory, and appends the former ones to `keys`. Does nothing
// unless it is a gateway. Blocks, and logs errors.
void add_known_payload_keys(FileSystem& file_system, const ClusterConfig& cluster, const NodeConfig& self,
                            KeySet& keys);

}  // namespace obt
