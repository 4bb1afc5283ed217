// obt plan check, show and load.
#include "cli/client_session.h"
#include "cli/commands.h"
#include "cli/plan_output.h"
#include "cli/text_format.h"
#include "config/text_values.h"
#include "plan/plan_check.h"
#include "plan/plan_limits.h"

namespace obt {
namespace {

struct LoadedPlan {
  Path path;
  std::vector<PlanRow> rows;
  std::vector<NodeConfig> nodes;  // Empty without a cluster file.
};

// An empty `path` selects the plan of the cluster file.
LoadedPlan load_plan(const Path& path, const GlobalOptions& global) {
  if (!path.empty() && global.cluster_path.empty()) return {path, read_plan_rows(path)};
  const ClusterConfig cluster = global.load_cluster();
  const Path& selected_path = path.empty() ? cluster.plan : path;
  const std::string text = read_text_file(selected_path);  // The file may be a pipe.
  read_plan_file({selected_path, text}, cluster);          // Validates names and roles.
  return {selected_path, read_plan_rows({selected_path, text}), cluster.nodes};
}

ExitStatus run_check(const Path& path, const GlobalOptions& global) {
  const LoadedPlan plan = load_plan(path, global);
  const std::vector<std::string> warnings = list_plan_warnings(plan.rows, plan.nodes, WallTime::clock::now());
  if (global.use_json) {
    print_json({{"valid", true}, {"contact_count", plan.rows.size()}, {"warnings", warnings}});
  } else {
    print_plan_warnings(stdout, warnings);
    fmt::print("{} is valid: {} contacts, {} warnings\n", plan.path.string(), plan.rows.size(),
               warnings.size());
  }
  return ExitStatus::kSuccess;
}

std::string format_contact_table(const std::vector<PlanRow>& rows) {
  std::vector<TableRow> table = {{"NODE", "STATION", "START", "END", "DURATION", "DOWNLINK", "UPLINK"}};
  for (const PlanRow& row : rows) {
    table.push_back({row.node, row.station, format_time(row.start), format_time(row.end),
                     format_duration(row.end - row.start), fmt::format("{} Mbit/s", row.downlink.to_mbps()),
                     fmt::format("{} Mbit/s", row.uplink.to_mbps())});
  }
  return format_table(table);
}

struct ShowArguments {
  Path path;
  bool use_csv = false;
};

ExitStatus run_show(const ShowArguments& arguments, const GlobalOptions& global) {
  const bool is_live = arguments.path.empty() && !global.node_name.empty();
  std::uint64_t version = 0;
  std::vector<PlanRow> rows;
  if (is_live) {
    const ClusterConfig cluster = global.load_cluster();
    const ContactPlan plan = ApiClient(cluster, global.get_node(cluster)).get_plan();
    version = plan.get_version();
    rows = to_plan_rows(plan.get_contacts(), cluster);
  } else {
    rows = load_plan(arguments.path, global).rows;
  }
  std::ranges::stable_sort(rows, {}, &PlanRow::start);
  if (global.use_json) {
    print_json({{"version", version}, {"contacts", describe_plan_rows(rows)}});
  } else if (arguments.use_csv) {
    fmt::print("{}", format_plan_rows(rows));
  } else {
    if (is_live) fmt::print("{} has plan version {}\n", global.node_name, version);
    fmt::print("{}", format_contact_table(rows));
  }
  return ExitStatus::kSuccess;
}

struct LoadArguments {
  Path path;
  bool allow_empty = false;
};

ExitStatus run_load(ClientSession& session, const LoadArguments& arguments) {
  const ContactPlan plan =
      read_loadable_plan(arguments.path, session.cluster,
                         arguments.allow_empty ? EmptyPlanPolicy::kAllow : EmptyPlanPolicy::kRefuse);
  const Json result = session.client.load_plan(plan.get_contacts());
  if (std::ranges::none_of(plan.get_contacts(),
                           [now = WallTime::clock::now()](const Contact& row) { return row.end > now; }))
    fmt::print(stderr, "warning: the loaded plan has no future contact\n");
  session.print_result(result,
                       fmt::format("Loaded {} contacts as plan version {}. It spreads over the links.\n",
                                   result["contact_count"].dump(), result["version"].dump()));
  return ExitStatus::kSuccess;
}

}  // namespace

void register_plan_file_commands(Command plan) {
  auto path = std::make_shared<Path>();
  Command check = plan.add_subcommand("check", "Validate a plan file and list what is suspicious in it");
  check.add_option("file", path.get(), "A plan.csv; by default that of the cluster file");
  check.set_footer(
      "With --cluster, names and roles are checked too. Warnings do not change the exit status.");
  check.set_action([path](const GlobalOptions& global) { return run_check(*path, global); });

  auto arguments = std::make_shared<ShowArguments>();
  Command show = plan.add_subcommand("show", "List the contacts of a plan file, or of a running node");
  show.add_option("file", &arguments->path,
                  "A plan.csv; by default the live plan of --node, or else that of the cluster file");
  show.add_flag("--csv", &arguments->use_csv, "Print plan.csv instead of a table");
  show.set_action([arguments](const GlobalOptions& global) { return run_show(*arguments, global); });

  Command load = plan.add_subcommand("load", "Replace the contact plan of the running fleet");
  LoadArguments& load_arguments = set_client_action(load, run_load);
  load.add_option("file", &load_arguments.path, "The new plan.csv").set_required();
  load.add_flag("--allow-empty", &load_arguments.allow_empty,
                "Accept a file without contacts, which erases the plan");
  load.set_footer("Call an archive node.\nExample: obt plan load next-week.csv --node archive-1");
}

}  // namespace obt
