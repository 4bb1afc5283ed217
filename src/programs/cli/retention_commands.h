// The options that `obt prune` and `obt retention set` share.
#pragma once

#include "programs/cli/client_session.h"

namespace obt {

void add_retention_options(Command command, QueryParameters& parameters);  // --keep and --older-than.

}  // namespace obt
