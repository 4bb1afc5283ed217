// The selectors by which commands name published files.
#pragma once

#include "programs/cli/client_session.h"

namespace obt {

inline constexpr const char* kSelectorHelp =
    "A selector is a transfer id, a path that `obt ls` or `obt status` printed, or its leading components:\n"
    "NODE/STREAM/SEQUENCE/NAME on an archive node, STREAM/SEQUENCE/NAME on an orbital node.\n"
    "SEQUENCE may be `latest`. For ls, get, rm and prune, shards/NAME and shards/PREFIX/ select shards.\n"
    "groups/GROUP/STEP selects the ranks of one step, and groups/GROUP/latest those of the newest complete "
    "one.\n";

bool is_transfer_id(std::string_view text);
// Returns `group`, `step` and `rank`, as far as a selector below groups/ has them. A node of that name hides
// the groups.
std::optional<QueryParameters> parse_group_selector(const ClientSession& session,
                                                    const std::string& selector);
// Returns `filters` with the selector's components as parameters of /v1/files.
QueryParameters parse_selector(ClientSession& session, const std::string& selector,
                               QueryParameters filters = {});
// The same for a selector of the streams from which a command deletes. Throws UsageError for any other.
QueryParameters parse_stream_selector(ClientSession& session, const std::string& selector,
                                      QueryParameters filters);
// Returns the id of the one transfer that the selector names. Throws kNotFound otherwise.
std::string resolve_transfer_id(ClientSession& session, const std::string& selector);
std::string format_selector(const Json& file);
std::string get_file_name(const Json& file);

}  // namespace obt
