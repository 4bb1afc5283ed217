// `obt init`.
#include "base/config/text_values.h"
#include "format/plan/plan_file.h"
#include "programs/cli/commands.h"
#include "programs/cli/standard_output.h"
#include "programs/lab/output_file.h"

namespace obt {
namespace {

constexpr std::uint32_t kApiPortOffset = 4000;

struct InitArguments {
  Path directory;
  Path plan_path;
  std::uint32_t orbital_count = 1;
  std::uint32_t station_count = 1;
  std::uint32_t archive_count = 1;
  std::uint32_t base_port = 4100;
};

void add_node(ClusterConfig& cluster, const std::string& name, Role role, std::uint64_t base_port) {
  validate_node_name(name);
  const NodeId id = cluster.nodes.size() + 1;
  if (id > kApiPortOffset) throw UsageError(fmt::format("init supports at most {} nodes", kApiPortOffset));
  if (base_port + id + kApiPortOffset > UINT16_MAX)
    throw UsageError(fmt::format("--base-port {} leaves no API port for {}", base_port, name));
  cluster.nodes.push_back({name, id, role, fmt::format("127.0.0.1:{}", base_port + id),
                           fmt::format("127.0.0.1:{}", base_port + id + kApiPortOffset), "data/" + name});
}

void add_plan_participants(ClusterConfig& cluster, const std::vector<PlanRow>& rows,
                           std::uint32_t base_port) {
  std::map<std::string, Role> roles;
  for (const Role role : {Role::kOrbital, Role::kStation}) {
    for (const PlanRow& row : rows) {
      const std::string& name = role == Role::kOrbital ? row.node : row.station;
      const auto [entry, is_new] = roles.emplace(to_lower_case(name), role);
      if (entry->second != role)
        throw Error(ErrorCode::kInvalidArgument, "the plan has '{}' both as a node and as a station", name);
      if (is_new) add_node(cluster, name, role, base_port);
    }
  }
}

// Adds the orbital nodes and the stations, and returns their plan.
std::vector<PlanRow> add_fleet(ClusterConfig& cluster, const InitArguments& arguments) {
  if (!arguments.plan_path.empty()) {
    std::vector<PlanRow> rows = read_plan_rows(arguments.plan_path);
    add_plan_participants(cluster, rows, arguments.base_port);
    return rows;
  }
  const WallTime now = std::chrono::floor<std::chrono::minutes>(WallTime::clock::now());
  std::vector<PlanRow> rows(std::max(arguments.orbital_count, arguments.station_count));
  for (std::size_t index = 0; index < rows.size(); ++index) {
    rows[index] = {fmt::format("sat-{:02}", index % arguments.orbital_count + 1),
                   fmt::format("gs-{:02}", index % arguments.station_count + 1),
                   now,
                   now + 7 * 24h,
                   BitRate::from_mbps(300),
                   BitRate::from_mbps(20)};
  }
  add_plan_participants(cluster, rows, arguments.base_port);
  return rows;
}

ExitStatus run_init(InitArguments arguments, const GlobalOptions& global) {
  const Path cluster_path = arguments.directory.empty() && !global.cluster_path.empty()
                                ? global.cluster_path
                                : arguments.directory / "cluster.toml";
  if (std::filesystem::exists(cluster_path))
    throw Error(ErrorCode::kAlreadyExists, "{} already exists", cluster_path.string());
  ClusterConfig cluster{.plan = "plan.csv", .key_directory = "keys", .archive = {"archive"}};
  const Path plan_path = cluster_path.parent_path() / cluster.plan;
  const bool has_plan = std::filesystem::exists(plan_path);
  if (has_plan && arguments.plan_path.empty()) arguments.plan_path = plan_path;
  if (has_plan && !std::filesystem::equivalent(plan_path, arguments.plan_path)) {
    throw Error(ErrorCode::kAlreadyExists, "{} already exists; omit --plan to use it", plan_path.string());
  }
  const std::vector<PlanRow> rows = add_fleet(cluster, arguments);
  for (std::uint32_t number = 1; number <= arguments.archive_count; ++number) {
    add_node(cluster, fmt::format("archive-{}", number), Role::kArchive, arguments.base_port);
  }
  if (!has_plan) write_output_file(plan_path, format_plan_rows(rows));
  write_output_file(cluster_path, format_cluster_config(cluster));
  if (global.use_json) {
    print_json({{"cluster", cluster_path.string()},
                {"plan", plan_path.string()},
                {"node_count", cluster.nodes.size()}});
  } else {
    fmt::print(
        "Wrote {0} with {1} nodes on this machine. Next:\n  obt keygen --cluster {0}\n"
        "  obt serve --cluster {0} --node {2}    (and likewise for each other node)\n",
        cluster_path.string(), cluster.nodes.size(), cluster.nodes.front().name);
  }
  return ExitStatus::kSuccess;
}

}  // namespace

void register_init_command(Command root) {
  auto arguments = std::make_shared<InitArguments>();
  Command command = root.add_subcommand("init", "Write a starting cluster.toml and plan.csv");
  command.add_option("directory", &arguments->directory,
                     "Where to write; by default the location of --cluster, or the current directory");
  command
      .add_option(
          "--plan", &arguments->plan_path,
          "Take the nodes and stations from this plan; by default from DIRECTORY/plan.csv if it exists")
      .set_value_name("FILE");
  command.add_option("--orbital-count", &arguments->orbital_count, "Orbital nodes, if there is no plan")
      .set_range(1, kApiPortOffset)
      .show_default();
  command.add_option("--station-count", &arguments->station_count, "Stations, if there is no plan")
      .set_range(1, kApiPortOffset)
      .show_default();
  command.add_option("--archive-count", &arguments->archive_count, "Archive nodes")
      .set_range(1, kApiPortOffset)
      .show_default();
  command
      .add_option("--base-port", &arguments->base_port,
                  "Node N listens on this port + N; its API port is 4000 higher")
      .show_default();
  command.set_footer(
      "Without a plan, the generated one keeps every orbital node in contact for seven days.\nNo existing "
      "file is overwritten.");
  command.set_action([arguments](const GlobalOptions& global) { return run_init(*arguments, global); });
}

}  // namespace obt
