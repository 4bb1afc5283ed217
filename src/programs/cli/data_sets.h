// Puts, lists and pulls the shards below one prefix.
#pragma once

#include "programs/cli/client_session.h"

namespace obt {

// Stores each file below `directory` as PREFIX/RELATIVE_PATH, unless that shard has the file's content.
ExitStatus put_data_set(ClientSession& session, const Path& directory, std::string prefix);

// Requests the shards below submission.name. Adds `transfers` and `pull_counts` to `result`, also if it
// throws. Unless lists_all_transfers is set, a large request lists only its refusals.
void pull_data_set(ClientSession& session, const Submission& submission, const std::set<NodeId>& destinations,
                   bool lists_all_transfers, Json& result);

// In the order of their names, with numbers compared by value.
Json list_shards(ClientSession& session, const std::string& prefix);

bool has_shard_content(const Path& path, const Json& shard);  // Whether `path` has its hash.

}  // namespace obt
