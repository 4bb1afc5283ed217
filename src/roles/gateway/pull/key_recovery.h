// A catalog that was deleted or damaged keeps only the journal's recent statuses. The pull log has the
// others.
#pragma once

#include "archive/object_store/record_log.h"
#include "archive/status/catalog.h"

namespace obt {

// Adds the finished pulls with idempotency keys that `log` has before `end`, and that the catalog lacks. It
// reads the log at most once for each database. Blocks and throws Error.
void recover_keyed_pulls(Catalog& catalog, const RecordLog& log, const LogPosition& end,
                         const NodeConfig& orbital_node);

}  // namespace obt
