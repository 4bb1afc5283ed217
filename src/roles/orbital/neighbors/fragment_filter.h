// How the simulator makes a holder lie.
#pragma once

#include "format/manifest/fragment.h"

namespace obt {

// May change a fragment that is served to a neighbor, or return false to leave its read unanswered.
using FragmentFilter = std::function<bool(Fragment&)>;

}  // namespace obt
