// The checks of operators' commands that orbital nodes and gateways share.
#pragma once

#include "archive/status/catalog.h"

namespace obt {

// For `abandon --predecessors` of a final transfer, which has left its stream's order. Throws
// kInvalidArgument if a pending transfer may precede it.
void require_no_predecessors(const Catalog& catalog, const TransferStatus& final_status);

// Throws kInvalidArgument for a pending push whose predecessors are unknown.
void require_position(const TransferStatus& status);

}  // namespace obt
