// obt doctor.
#include "programs/cli/commands.h"
#include "programs/cli/doctor/checks.h"
#include "programs/cli/standard_output.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

using enum CheckResult;

std::string get_result_name(CheckResult result) {
  return std::array{"ok", "skipped", "warning", "failed"}.at(static_cast<std::size_t>(result));
}

// The check fails, with `remedy`, if it throws.
Finding run_check(const std::string& check, const std::string& remedy, const std::function<Finding()>& run) {
  try {
    return run();
  } catch (const Error& error) {
    return {check, kFailed, error.what(), remedy};
  }
}

std::vector<Finding> check_node(const ClusterConfig& cluster, const NodeConfig& node) {
  ContactPlan plan;
  std::optional<NodeReplies> node_replies;
  std::vector<Finding> findings{
      run_check("plan", "Correct the plan file.", [&] { return check_plan_file(cluster, node, plan); }),
      run_check("node", "Start it if it is not running: obt serve --node " + node.name, [&] {
        ApiClient client(cluster, node);
        plan = client.get_plan();
        Json links = client.get_json("/v1/links");
        node_replies = {client.get_json("/v1/status", {{"limit", "1"}}), std::move(links)};
        return Finding{"node", kOk, fmt::format("{} answers at {}", node.name, node.api)};
      })};
  if (findings.front().result == kFailed && plan.get_version() > 0)
    findings.front() = {"plan", kOk, "the node has a loaded plan, and ignores the invalid plan file"};
  const NodeReplies* replies = node_replies ? &*node_replies : nullptr;
  findings.push_back(check_clock(replies));
  findings.push_back(run_check("keys", "Copy this node's key directory from where obt keygen ran.",
                               [&] { return check_keys(cluster, node, replies); }));
  findings.push_back(check_data_directory(node, replies));
  findings.push_back(check_socket_buffers(node, plan));
  if (node.role == Role::kArchive) {
    findings.push_back(run_check("store", "Check the endpoint, the bucket and the credentials.",
                                 [&] { return check_object_store(cluster, node, replies); }));
  }
  if (replies == nullptr) {
    findings.push_back({"peers", kSkipped, "only a running node can reach them"});
    return findings;
  }
  std::ranges::move(check_peers(cluster, node, *replies), std::back_inserter(findings));
  if (const std::optional<Finding> encryption = check_encryption(*replies)) findings.push_back(*encryption);
  std::ranges::move(list_problem_findings(*replies), std::back_inserter(findings));
  return findings;
}

ExitStatus run_doctor(const GlobalOptions& options) {
  std::optional<ClusterConfig> cluster;
  std::vector<Finding> findings{run_check("configuration", "Correct the cluster file.", [&] {
    cluster = options.load_cluster();
    return Finding{
        "configuration", kOk,
        fmt::format("{} is valid, with {} nodes", options.cluster_path.string(), cluster->nodes.size())};
  })};
  if (cluster)
    std::ranges::move(check_node(*cluster, options.get_node(*cluster)), std::back_inserter(findings));

  Json checks = Json::array();
  std::vector<TableRow> rows;
  for (const auto& [check, result, message, remedy] : findings) {
    checks.push_back(
        {{"check", check}, {"result", get_result_name(result)}, {"message", message}, {"remedy", remedy}});
    rows.push_back({get_result_name(result), check, message});
    if (!remedy.empty()) rows.push_back({"", "", remedy});
  }
  print_result(options.use_json, {{"checks", checks}}, format_table(rows));
  return std::ranges::count(findings, kFailed, &Finding::result) == 0 ? ExitStatus::kSuccess
                                                                      : ExitStatus::kError;
}

}  // namespace

void register_doctor_command(Command root) {
  Command command = root.add_subcommand("doctor", "Check a node's setup and its peers, and say what to fix");
  command.set_footer(
      "Run it on the node's machine, as the node's user. The node need not be running. It checks the\n"
      "configuration, the keys, the clock, the mount, the socket buffers, the store and each peer.\n"
      "Exit status: 1 if a check fails; a warning does not count.\n"
      "Example: obt doctor --node gs-01");
  command.set_action(run_doctor);
}

}  // namespace obt
