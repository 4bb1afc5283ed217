// The idempotency keys under which releases up to 0.4.0 stored ground requests. Pull logs keep them for good.
#pragma once

#include <string>
#include <vector>

#include "base/core/units.h"

namespace obt {

// Returns each form that `key` may have had, in order of precedence. node_names are the names that the
// destination had in cluster.toml. shard_name is empty unless the pull is part of a data set.
std::vector<std::string> list_legacy_pull_keys(const std::string& key, NodeId destination,
                                               std::vector<std::string> node_names,
                                               const std::string& shard_name);
// `obt pull --to` of those releases appends a suffix to the user's key, also when it calls a current gateway.
// Returns what the command of the other release sends for the same request.
std::vector<std::string> list_command_key_aliases(const std::string& key,
                                                  const std::vector<std::string>& node_names,
                                                  const std::string& shard_name);

}  // namespace obt
