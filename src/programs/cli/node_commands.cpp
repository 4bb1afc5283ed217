// obt keygen and serve.
#include <spdlog/spdlog.h>

#include "api/router.h"
#include "base/platform/logging.h"
#include "base/platform/process_settings.h"
#include "base/security/key_generation.h"
#include "programs/cli/commands.h"
#include "programs/cli/rotation_check.h"
#include "programs/cli/standard_output.h"

namespace obt {
namespace {

struct KeygenOptions {
  bool should_rotate = false;
  bool should_retire = false;
  bool is_forced = false;
};

struct ServeOptions {
  Path trace_path;
  Path clock_offset_path;
  double sync_delay_seconds = 0;
  std::string log_level = "info";
};

Json generate_keys(const GlobalOptions& global_options, const ClusterConfig& cluster) {
  const std::size_t created_count = generate_missing_keys(cluster);
  std::string message = fmt::format("Created keys for {} of {} nodes in {}.", created_count,
                                    cluster.nodes.size(), cluster.key_directory.string());
  if (std::filesystem::exists(get_fleet_document_path(cluster)))
    message += "\nCopy each new directory to its own node, and run `obt fleet apply`.";
  // Any other store may be a mount point, or belong to another machine.
  if (!cluster.archive.id && created_count == cluster.nodes.size() && cluster.archive.is_relative_path) {
    message +=
        fmt::format("\nFormatted {} as archive {}.", cluster.archive.store, format_store(global_options));
  } else if (!cluster.archive.id) {
    message += "\nBefore an archive node starts, run `obt archive format`.";
  }
  return {{"step", "generated"}, {"message", message}};
}

Json update_keys(const GlobalOptions& global_options, const KeygenOptions& options) {
  const ClusterConfig cluster = global_options.load_cluster();
  const std::string distribute =
      std::string("Copy each node's key directory to it and send it SIGHUP.") +
      (std::filesystem::exists(get_fleet_document_path(cluster)) ? " Run `obt fleet apply`." : "");
  const auto check_distribution = [&](KeyState state) {
    if (!options.is_forced) check_distributed_keys(cluster, state);
  };
  if (options.should_retire) {
    return {{"step", "retired"},
            {"message", fmt::format("Retired {} previous keys. {}",
                                    retire_previous_keys(cluster, check_distribution), distribute)}};
  }
  if (!options.should_rotate) return generate_keys(global_options, cluster);
  if (rotate_keys(cluster, check_distribution) == RotationStep::kStaged) {
    return {
        {"step", "staged"},
        {"message", fmt::format("Staged new keys. {} Then run `obt keygen --rotate` again.", distribute)}};
  }
  return {{"step", "activated"},
          {"message", fmt::format("Activated the new keys. {} Then run `obt keygen --retire`.", distribute)}};
}

ExitStatus run_serve(const GlobalOptions& global_options, const ServeOptions& options) {
  apply_process_settings();
  ClusterConfig cluster = global_options.load_cluster();
  const NodeId id = global_options.get_node(cluster).id;
  constexpr std::size_t kMaximumPeersForOneArena = 128;  // See journal/link-threads.md.
  if (cluster.get_node(id).role == Role::kStation &&
      cluster.list_nodes(Role::kOrbital).size() > kMaximumPeersForOneArena)
    allow_multiple_arenas();
  configure_logging(cluster.get_node(id).name, options.log_level);
  NodeRuntime node(std::move(cluster), id,
                   {global_options.cluster_path, options.trace_path, options.clock_offset_path,
                    options.sync_delay_seconds});
  const NodeConfig& self = node.get_self();
  HttpServer server(node.get_loop(), self.api, std::bind_front(&NodeRuntime::get_tls_context, &node),
                    [&](const HttpRequest& request) { return route_request(node, request); });
  spdlog::info("event=started role={} listen={} api={}", to_string(self.role), self.listen, self.api);
  node.get_loop().run_until_stopped();
  spdlog::info("event=stopped");
  return ExitStatus::kSuccess;
}

void register_keygen(Command command) {
  const auto options = std::make_shared<KeygenOptions>();
  command.add_flag("--rotate", &options->should_rotate,
                   "Take the next step of a rotation by files: stage, then activate");
  command.add_flag("--retire", &options->should_retire, "End a rotation: stop accepting the previous keys");
  command.add_flag(
      "--force", &options->is_forced,
      "Take the step although some nodes have not confirmed the previous one; this may lock them out");
  command.set_footer("Existing keys are kept. A node needs only KEY_DIRECTORY/NAME/.");
  command.set_action([options](const GlobalOptions& global_options) {
    if (options->should_rotate && options->should_retire) throw UsageError("--rotate excludes --retire");
    const Json result = update_keys(global_options, *options);
    print_result(global_options.use_json, result, result["message"].get<std::string>() + '\n');
    return ExitStatus::kSuccess;
  });
}

void register_serve(Command command) {
  const auto options = std::make_shared<ServeOptions>();
  command.add_option("--log-level", &options->log_level, "The least severe level to log")
      .set_choices({"debug", "info", "warning", "error"})
      .show_default();
  command.add_option("--trace", &options->trace_path, "For the lab: append custody events to this file")
      .set_value_name("FILE");
  command
      .add_option("--clock-offset-file", &options->clock_offset_path,
                  "For the lab: holds seconds to add to the wall clock")
      .set_value_name("FILE");
  command
      .add_option("--sync-delay", &options->sync_delay_seconds,
                  "For the lab: lengthens each sync of the disk")
      .set_value_name("SECONDS");
  command.set_footer(
      "Logs JSON lines to standard error. SIGTERM stops the node. SIGHUP reloads the keys, the API token "
      "and\n"
      "certificate, and "
      "added nodes and changed addresses in cluster.toml.\n"
      "Example: obt serve --cluster cluster.toml --node sat-01");
  command.set_action(
      [options](const GlobalOptions& global_options) { return run_serve(global_options, *options); });
}

}  // namespace

void register_node_commands(Command root) {
  register_keygen(
      root.add_subcommand("keygen", "Create the missing keys, API tokens and certificates of the cluster"));
  register_serve(root.add_subcommand("serve", "Run one node in the foreground"));
}

}  // namespace obt
