// Determines whether a member keeps a link over which it can get a new fleet document. No I/O.
#pragma once

#include "base/security/fleet_editor.h"

namespace obt {

// Updates the link_versions of `member`, which has its settings of `version` and is also in `previous`.
void record_link_changes(const FleetDocument& previous, const KeyReport& report, std::uint64_t version,
                         FleetMember& member);

// Throws kInvalidArgument if `node` has a usable link under `previous`, and none under `document`.
void check_link_survives(const FleetDocument& previous, const FleetDocument& document, NodeId node,
                         const KeyReport& report);

}  // namespace obt
