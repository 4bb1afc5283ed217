// The options that `obt prune` and `obt retention set` share.
#pragma once

#include "api/json.h"
#include "programs/cli/client_session.h"

namespace obt {

void report_damaged_files(const Json& prune_result);                       // On standard error.
void add_retention_options(Command command, QueryParameters& parameters);  // --keep and --older-than.

}  // namespace obt
