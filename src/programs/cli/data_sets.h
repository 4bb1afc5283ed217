// Puts, lists and pulls the shards below one prefix.
#pragma once

#include "programs/cli/client_session.h"

namespace obt {

// Stores each file below `directory` as PREFIX/RELATIVE_PATH, unless that shard has the file's content.
ExitStatus put_data_set(ClientSession& session, const Path& directory, std::string prefix);

// Requests the shards below submission.name for one node, in order, up to the first refusal. Appends their
// transfers to `transfers`, also if it throws.
void pull_data_set(ClientSession& session, const Submission& submission, const Json& shards,
                   const std::string& node_name, Json& transfers);

// In the order of their names, with numbers compared by value.
Json list_shards(ClientSession& session, const std::string& prefix);

bool has_shard_content(const Path& path, const Json& shard);  // Whether `path` has its hash.

}  // namespace obt
