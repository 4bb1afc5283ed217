// What ls, status, get and rm do for a selector below groups/. `query` is from parse_group_selector().
#pragma once

#include "programs/cli/client_session.h"

namespace obt {

ExitStatus print_group_steps(ClientSession& session, QueryParameters query,
                             std::optional<std::uint64_t> limit);
// Writes DESTINATION/RANK/NAME. No file appears before all are verified.
ExitStatus fetch_group_step(ClientSession& session, QueryParameters query, const Path& destination,
                            bool should_replace);
// Returns the query of /v1/groups/delete for the step that `query` selects now.
QueryParameters resolve_removed_step(ClientSession& session, QueryParameters query);

std::string format_step_table(const Json& steps);
std::string format_step_state(const Json& step);

}  // namespace obt
