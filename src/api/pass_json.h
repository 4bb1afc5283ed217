// The JSON form of passes.
#pragma once

#include "api/overview.h"

namespace obt {

std::string format_pass_id(const PassId& id);
PassId parse_pass_id(const std::string& text);  // Throws kInvalidArgument.

Json describe_pass(const PassRecord& pass, const NodeNameLookup& get_node_name);
Json describe_samples(const PassRecord& pass);
// `passes`, which are the newest matches of `query`, in order of time; then the next planned passes.
Json describe_timeline(const FleetView& fleet, const PassQuery& query, std::span<const PassRecord> passes);

}  // namespace obt
