// Keeps `latest` from selecting an older file while a restored archive may lack newer ones.
#pragma once

#include "api/handlers.h"

namespace obt {

// Calls select_files(), which brings the catalog up to date, until the nodes of its result have reported
// since the last restore. Throws kUnavailable if one of them has not, after a brief wait.
void select_latest_files(const ApiCall& call,
                         const std::function<std::vector<TransferStatus>()>& select_files);

}  // namespace obt
