// obt token create, list and revoke, and obt endpoint.
#include <fmt/format.h>

#include "base/security/api_tokens.h"
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct TokenOptions {
  std::string name;
  std::string role;
  std::vector<std::string> stream_prefixes;
};

ExitStatus run_create(ClientSession& session, const TokenOptions& options) {
  const Json token = session.client.post_json(
      "/v1/tokens", {{"name", options.name},
                     {"role", options.role},
                     {"stream_prefixes", fmt::to_string(fmt::join(options.stream_prefixes, ","))}});
  session.print_result(token, token["token"].get<std::string>() + '\n');
  return ExitStatus::kSuccess;
}

ExitStatus run_list(ClientSession& session, const TokenOptions&) {
  const Json result = session.client.get_json("/v1/tokens");
  std::vector<TableRow> rows = {{"NAME", "ROLE", "CREATED", "STREAM PREFIXES"}};
  for (const Json& token : result["tokens"]) {
    const auto prefixes = token["stream_prefixes"].get<std::vector<std::string>>();
    rows.push_back({token["name"], token["role"], token["creation_time"],
                    prefixes.empty() ? "(all streams)" : fmt::to_string(fmt::join(prefixes, ","))});
  }
  session.print_result(result, result["tokens"].empty() ? "No named tokens.\n" : format_table(rows));
  return ExitStatus::kSuccess;
}

ExitStatus run_revoke(ClientSession& session, const TokenOptions& options) {
  session.print_result(session.client.post_json("/v1/tokens/revoke", {{"name", options.name}}),
                       fmt::format("Revoked token {} on {}.\n", options.name, session.node.name));
  return ExitStatus::kSuccess;
}

ExitStatus run_endpoint(ClientSession& session, const TokenOptions&) {
  const HttpEndpoint endpoint = load_endpoint(session.cluster, session.node);
  session.print_result(
      {{"node", session.node.name},
       {"url", endpoint.url},
       {"token", endpoint.token},
       {"ca_bundle", endpoint.ca_bundle_path}},
      format_table({{"url", endpoint.url}, {"token", endpoint.token}, {"CA", endpoint.ca_bundle_path}}));
  return ExitStatus::kSuccess;
}

void register_create(Command command) {
  TokenOptions& options = set_client_action(command, run_create);
  command.add_option("name", &options.name, "The name that events and the log show").set_required();
  command.add_option("--role", &options.role, "Each role includes those before it")
      .set_choices({kTokenRoleNames.begin(), kTokenRoleNames.end()})
      .set_required();
  command
      .add_option("--stream-prefix", &options.stream_prefixes,
                  "Allow only the streams whose names start with this; repeatable")
      .set_value_name("PREFIX");
  command.set_footer(
      "Prints the token, which is not shown again. It is valid on this node only.\n"
      "Example: OBT_TOKEN=$(obt token create trainer --role submit --stream-prefix run7- --node sat-01)");
}

}  // namespace

void register_token_commands(Command root) {
  set_client_action(
      root.add_subcommand("endpoint", "Print the URL, token and CA for calls of a node's HTTP API"),
      run_endpoint);
  Command token = root.add_subcommand("token", "Manage a node's named API tokens");
  register_create(token.add_subcommand("create", "Create a token"));
  set_client_action(token.add_subcommand("list", "List the tokens, without their secrets"), run_list);
  Command revoke = token.add_subcommand("revoke", "Reject a token from now on");
  revoke.add_option("name", &set_client_action(revoke, run_revoke).name, "The token's name").set_required();
}

}  // namespace obt
