// obt standby set, list and remove.
#include "base/config/text_values.h"
#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct StandbyArguments {
  std::string source;
  QueryParameters parameters;
};

std::string format_standbys(const Json& standbys) {
  std::vector<TableRow> rows = {{"STANDBY", "STREAM", "SOURCE", "KEEP", "PRIORITY"}};
  for (const Json& standby : standbys) {
    rows.push_back(
        {standby["node"], standby["stream"],
         standby["source_node"].get<std::string>() + "/" + standby["source_stream"].get<std::string>(),
         standby["keep"].dump(), standby["priority"].dump()});
  }
  return standbys.empty() ? "No standbys.\n" : format_table(rows);
}

ExitStatus run_standby_set(ClientSession& session, const StandbyArguments& arguments) {
  const std::size_t separator = arguments.source.find('/');
  if (separator == std::string::npos)
    throw UsageError(fmt::format("the source '{}' is not NODE/STREAM", arguments.source));
  QueryParameters query = arguments.parameters;
  query["source_node"] = arguments.source.substr(0, separator);
  query["source_stream"] = arguments.source.substr(separator + 1);
  const Json standby = session.client.post_json("/v1/standbys", query);
  session.print_result(standby, format_standbys(Json::array({standby})));
  return ExitStatus::kSuccess;
}

ExitStatus run_standby_list(ClientSession& session, const StandbyArguments&) {
  const Json result = session.client.get_json("/v1/standbys");
  session.print_result(result, format_standbys(result["standbys"]));
  return ExitStatus::kSuccess;
}

ExitStatus run_standby_remove(ClientSession& session, const StandbyArguments& arguments) {
  session.print_result(session.client.post_json("/v1/standbys/remove", arguments.parameters),
                       "Removed the standing request. Its pulls and files remain.\n");
  return ExitStatus::kSuccess;
}

void add_standby_options(Command command, QueryParameters& parameters) {
  command.add_option("--to", &parameters["node"], "The standby, an orbital node")
      .set_value_name("NODE")
      .set_required();
  command.add_option("--stream", &parameters["stream"], "The stream of its inbox").set_required();
}

}  // namespace

void register_standby_commands(Command root) {
  Command standby = root.add_subcommand("standby", "Keep an orbital node at a stream's newest checkpoint");
  Command set = standby.add_subcommand("set", "Create or replace a standing request");
  StandbyArguments& arguments = set_client_action(set, run_standby_set);
  set.add_option("source", &arguments.source, "NODE/STREAM, whose pushes the standby pulls").set_required();
  add_standby_options(set, arguments.parameters);
  set.add_option("--keep", &arguments.parameters["keep"], "The inbox keeps the newest N of them (default: 2)")
      .set_value_name("N")
      .set_validator(parse_integer<std::uint32_t>);
  set.add_option("--priority", &arguments.parameters["priority"], "Of the pulls; higher goes first")
      .set_value_name("N")
      .set_validator(parse_integer<std::int32_t>);
  set.set_footer("Example: obt standby set sat-01/checkpoints --to sat-02 --stream standby --node archive-1");
  set_client_action(standby.add_subcommand("list", "List the standing requests"), run_standby_list);
  Command remove = standby.add_subcommand("remove", "Remove a standing request");
  add_standby_options(remove, set_client_action(remove, run_standby_remove).parameters);
}

}  // namespace obt
