// The reason of a transfer that waits for a contact which cannot open, or for a peer that cannot publish.
#pragma once

#include "archive/status/reason.h"
#include "custody/messaging/node_context.h"

namespace obt {

// Returns nullopt unless `waiting_code` means that a contact is missing, and an obstacle to it is known.
std::optional<Reason> explain_missing_contact(const NodeContext& context, NodeId orbital_node,
                                              ReasonCode waiting_code);
Reason explain_impaired_gateway(const std::string& gateway_name);

}  // namespace obt
