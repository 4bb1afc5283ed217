// What the plan lets a node expect of its space links.
#pragma once

#include "custody/messaging/node_context.h"

namespace obt {

// The lowest positive mean rate of the next passes of `node`, or a typical rate if the plan has run out.
BitRate estimate_planned_rate(const NodeContext& context, NodeId node, Direction direction);
// The mean over the next passes of `node`, or 0 if the plan has run out.
Duration estimate_pass_duration(const NodeContext& context, NodeId node);

}  // namespace obt
