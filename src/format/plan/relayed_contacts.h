// The passes of other orbital nodes that a node can use over the planned crosslinks.
#pragma once

#include "format/plan/pass.h"

namespace obt {

inline constexpr std::size_t kMaximumRouteHopCount = 24;
inline constexpr std::size_t kMaximumHolderCount = 2 * kMaximumRouteHopCount;  // Both directions of a ring.

// About the first `limit` rows that end after `time`, sorted by start. A row's `node` is the pass holder, and
// its rates are those that the routes allow if no other source competes. As in the relay protocol, the node
// uses the eight nearest passes, each in both directions of a ring.
std::vector<Contact> list_relayed_contacts(const ContactPlan& plan, NodeId orbital_node, WallTime time,
                                           std::size_t limit);

// The node's own and relayed passes: about the first `limit` that end after `time`, sorted by start.
std::vector<Pass> list_reachable_passes(const ContactPlan& plan, NodeId orbital_node, WallTime time,
                                        std::size_t limit);

// What the node needs: its own contacts and crosslinks, and its relayed contacts. Each of the three lists has
// about row_limit rows at most, which end after `time`.
ContactPlan select_orbital_part(const ContactPlan& plan, NodeId orbital_node, WallTime time = WallTime::min(),
                                std::size_t row_limit = SIZE_MAX);

}  // namespace obt
