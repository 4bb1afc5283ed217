// Asks the other store and the ground nodes what a store's own records cannot show: that the fleet has
// continued without it. Functions wait a few seconds at most for those, and throw Error.
#pragma once

#include "archive/mirror/mirror_state.h"

namespace obt {

// Throws unless the complete mirror cluster.archive.store, which has `state`, is known to be attached still.
void require_current_mirror(const ClusterConfig& cluster, const MirrorState& state);
// Throws if `source` is known to be a former primary. `cluster` is null unless it names `source` as its
// store.
void require_current_primary(const ClusterConfig* cluster, ObjectStore& source);

}  // namespace obt
