// Asks the fleet whether every node has loaded the last step of a key rotation.
#pragma once

#include "base/security/key_files.h"

namespace obt {

// Throws an Error that names each node that has not reported its key in `state`: kStaged before that key is
// activated, or kActive before the previous one is retired. Decommissioned and drained nodes are exempt.
void check_distributed_keys(const ClusterConfig& cluster, KeyState state);

}  // namespace obt
