// A gateway of release 0.4.0 kept the deletions of shards that a full store could not record in its journal.
#pragma once

#include "archive/object_store/object_store.h"
#include "custody/store/custody_store.h"

namespace obt {

// Moves those records to `store`. Blocks, and is for start-up only. A record that `store` does not take stays
// for the next start.
void record_deferred_deletions(CustodyStore& local_store, ObjectStore& store);

}  // namespace obt
