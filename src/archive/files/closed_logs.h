// After `archive accept` or `promote`, a publication log is closed until its node has reported the outcomes
// that the store may have lost. The functions block and throw Error.
#pragma once

#include "archive/files/retention_policies.h"

namespace obt {

bool has_been_restored(ObjectStore& store);  // It does not block, and is false for an inbox.
bool is_log_closed(ObjectStore& store, const std::string& node_name);
// Whether the stream's log cannot have lost its newest pushes: one is newer than the last restore, if any.
bool has_push_in_current_epoch(ObjectStore& store, const std::string& node_name, const std::string& stream);

// Why newer files than `files` may exist: one of their nodes has yet to report. Call it before the catalog is
// brought up to date for the selection that it proves. Nodes that node_names lacks never report.
std::optional<std::string> explain_awaited_report(ObjectStore& store, const NodeNames& node_names,
                                                  std::span<const TransferStatus> files);

}  // namespace obt
