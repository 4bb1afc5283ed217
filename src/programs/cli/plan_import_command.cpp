// `obt plan import`.
#include "base/config/text_values.h"
#include "format/plan/import/plan_import.h"
#include "programs/cli/commands.h"
#include "programs/cli/plan_output.h"

namespace obt {
namespace {

struct ImportArguments {
  Path path;
  std::string format;
  std::optional<std::string> downlink_mbps;
  std::optional<std::string> uplink_mbps;
  std::optional<std::string> epoch;
  std::vector<std::string> mappings;
  std::vector<std::string> stations;
  bool selects_offers = false;
  bool selects_rejections = false;
};

ImportOptions create_import_options(const ImportArguments& arguments, const GlobalOptions& global) {
  ImportOptions options;
  if (arguments.selects_offers + arguments.selects_rejections > (arguments.format == "aws" ? 1 : 0))
    throw UsageError("--offers and --rejections need --format aws, and exclude each other");
  if (arguments.selects_offers) options.selection = ContactSelection::kOffered;
  if (arguments.selects_rejections) options.selection = ContactSelection::kRejected;
  if (arguments.downlink_mbps)
    options.downlink = parse_option("--downlink-mbps", *arguments.downlink_mbps, parse_mbps);
  if (arguments.uplink_mbps)
    options.uplink = parse_option("--uplink-mbps", *arguments.uplink_mbps, parse_mbps);
  if (arguments.epoch) options.epoch = parse_option("--epoch", *arguments.epoch, parse_time_or_now);
  if (!global.node_name.empty()) options.roles[global.node_name] = Role::kOrbital;
  if (!global.cluster_path.empty()) {
    for (const ClusterConfig cluster = global.load_cluster(); const NodeConfig& node : cluster.nodes) {
      options.names[std::to_string(node.id)] = node.name;
      options.roles[node.name] = node.role;
    }
  }
  if (!global.node_name.empty() && options.roles[global.node_name] == Role::kOrbital)
    options.default_node = global.node_name;
  if (arguments.stations.size() == 1) options.default_station = arguments.stations.front();
  for (const std::string& station : arguments.stations) options.roles[station] = Role::kStation;
  for (const std::string& mapping : arguments.mappings) {
    const NameMapping names = parse_name_mapping(mapping);
    options.names[names.old_name] = names.new_name;
  }
  return options;
}

ExitStatus run_import(const ImportArguments& arguments, const GlobalOptions& global) {
  const ImportResult result =
      import_plan(arguments.path, arguments.format, create_import_options(arguments, global));
  print_plan(result.rows, result.warnings, global.use_json);
  return ExitStatus::kSuccess;
}

}  // namespace

void register_plan_import_command(Command plan) {
  auto arguments = std::make_shared<ImportArguments>();
  Command command =
      plan.add_subcommand("import", "Convert another tool's contact plan and print it as plan.csv");
  command.add_option("file", &arguments->path, "The file to convert").set_required();
  command.add_option("--format", &arguments->format, "The tool that wrote it")
      .set_required()
      .set_choices(list_import_formats());
  command
      .add_option("--downlink-mbps", &arguments->downlink_mbps, "The downlink rate, where the file has none")
      .set_value_name("RATE");
  command.add_option("--uplink-mbps", &arguments->uplink_mbps, "The uplink rate, where the file has none")
      .set_value_name("RATE");
  command.add_option("--epoch", &arguments->epoch, "The origin of relative times: ISO 8601, or 'now'")
      .set_value_name("TIME");
  command.add_option("--map", &arguments->mappings, "Rename a node or a station; repeatable")
      .set_value_name("OLD=NEW");
  command.add_option("--station", &arguments->stations, "Declare that this name is a station; repeatable")
      .set_value_name("NAME");
  command.add_flag("--offers", &arguments->selects_offers,
                   "Import the available and the booked contacts, for `plan schedule`");
  command.add_flag("--rejections", &arguments->selects_rejections,
                   "Import the bookings that were rejected or cancelled, for `plan schedule --rejected`");
  command.set_footer(
      "Names are kept unless mapped. With --cluster, node numbers become the names with those ids.\n"
      "--node and --station name the pair of an STK file that does not name it.\n"
      "Example: obt plan import passes.txt --format gmat --downlink-mbps 600 --uplink-mbps 20 > plan.csv");
  command.set_action([arguments](const GlobalOptions& global) { return run_import(*arguments, global); });
}

}  // namespace obt
