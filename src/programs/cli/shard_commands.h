// obt shards, and the forms of ls, get, rm and prune whose selector is shards/NAME or shards/PREFIX/.
#pragma once

#include "programs/cli/client_session.h"

namespace obt {

// Returns NAME or PREFIX/. A selector is of files instead if the cluster has a node named "shards".
std::optional<std::string> parse_shard_selector(const ClientSession& session, const std::string& selector);

ExitStatus print_shards(ClientSession& session, const std::string& prefix, bool is_deleted,
                        const std::string& timeout = "");
ExitStatus fetch_shards(ClientSession& session, const std::string& name, const Path& destination,
                        bool should_replace);
ExitStatus remove_shards(ClientSession& session, const std::vector<std::string>& selectors);
// `rule` has the parameters keep and older_than.
ExitStatus prune_shards(ClientSession& session, const std::string& prefix, QueryParameters rule,
                        bool is_dry_run);

void register_shards_command(Command root);

}  // namespace obt
