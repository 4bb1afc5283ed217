// What a station needs of the fleet's plan.
#pragma once

#include "format/plan/contact_plan.h"

namespace obt {

// The station's passes, and each one's neighbors among the passes of its orbital node: from those the station
// knows when to prefetch, and where the node goes next. It also has the rows that delimit the plan's span.
ContactPlan select_station_part(const ContactPlan& plan, NodeId station);

// All of orbital_nodes, in the order of their first contact with the station after `time`.
std::vector<NodeId> sort_by_next_contact(std::vector<NodeId> orbital_nodes, const ContactPlan& plan,
                                         NodeId station, WallTime time);

}  // namespace obt
