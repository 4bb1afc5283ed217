// The connection of a client command to the node that --node names.
#pragma once

#include "api/client.h"
#include "programs/cli/command.h"
#include "programs/cli/standard_output.h"

namespace obt {

struct ClientSession {
  explicit ClientSession(const GlobalOptions& options)
      : cluster(options.load_cluster()),
        node(options.get_node(cluster)),
        client(cluster, node),
        use_json(options.use_json) {}

  void print_result(const Json& document, std::string_view text) const {
    obt::print_result(use_json, document, text);
  }

  ClusterConfig cluster;
  const NodeConfig& node;
  ApiClient client;
  bool use_json;
};

// Sets run(session, options) as the command's action, and returns the options for the parser to fill.
template <typename Options>
Options& set_client_action(Command command, ExitStatus (*run)(ClientSession&, const Options&)) {
  const auto options = std::make_shared<Options>();
  command.set_action([options, run](const GlobalOptions& global_options) {
    ClientSession session(global_options);
    return run(session, *options);
  });
  return *options;
}

}  // namespace obt
