// The ways in which a simulated orbital node deceives the neighbors that read from it.
#pragma once

#include "base/simulation/seeded_random.h"
#include "roles/orbital/neighbors/fragment_filter.h"

namespace obt {

// Draws one way. `random` must outlive the result.
FragmentFilter create_lying_filter(SeededRandom& random);

}  // namespace obt
