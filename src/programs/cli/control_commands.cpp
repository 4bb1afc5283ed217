// obt abandon, priority, drain, inhibit and decommission.
#include <thread>

#include "programs/cli/client_session.h"
#include "programs/cli/commands.h"
#include "programs/cli/text_format.h"
#include "programs/cli/transfer_text.h"
#include "programs/cli/transfer_wait.h"

namespace obt {
namespace {

struct TransferOptions {
  std::string id;
  std::int32_t priority = 0;
  bool targets_predecessors = false;
  bool targets_lost_files = false;
  bool is_dry_run = false;
};

struct DecommissionOptions {
  std::string name;
};

struct InhibitOptions {
  bool should_cancel = false;
};

struct DrainOptions {
  bool should_cancel = false;
  bool should_wait = false;
  std::string timeout;
};

ExitStatus abandon_lost_files(ClientSession& session, bool is_dry_run) {
  const Json result =
      session.client.post_json("/v1/archive/abandon_lost", {{"dry_run", is_dry_run ? "true" : "false"}});
  const char* verb = is_dry_run ? "would abandon" : "abandoned";
  std::string text;
  for (const Json& file : result["files"])
    text += fmt::format("{} {} {}\n", verb, file["id"].get<std::string>(), file.value("path", ""));
  session.print_result(result, fmt::format("{}{} {} lost files\n", text, verb, result["file_count"].dump()));
  return ExitStatus::kSuccess;
}

ExitStatus run_abandon(ClientSession& session, const TransferOptions& options) {
  if (options.targets_lost_files ? !options.id.empty() || options.targets_predecessors
                                 : options.id.empty() || options.is_dry_run)
    throw UsageError("abandon takes either ID [--predecessors] or --lost [--dry-run]");
  if (options.targets_lost_files) return abandon_lost_files(session, options.is_dry_run);
  const Json transfer = session.client.abandon_transfer(
      options.id, {{"predecessors", options.targets_predecessors ? "true" : "false"}});
  session.print_result(transfer, format_transfer_details(transfer, session.node.name));
  const std::string state = transfer["state"];
  if (options.targets_predecessors || (state != "visible" && state != "recovered"))
    return ExitStatus::kSuccess;
  throw Error(ErrorCode::kInvalidArgument, "transfer {} is already {} and cannot be abandoned", options.id,
              state);
}

ExitStatus run_priority(ClientSession& session, const TransferOptions& options) {
  const Json transfer = session.client.set_priority(options.id, options.priority);
  session.print_result(transfer, format_transfer_details(transfer, session.node.name));
  if (!transfer.contains("final_time")) return ExitStatus::kSuccess;
  throw Error(ErrorCode::kInvalidArgument, "transfer {} is final, so its priority has no effect", options.id);
}

ExitStatus run_drain(ClientSession& session, const DrainOptions& options) {
  const QueryParameters query = {{"cancel", options.should_cancel ? "true" : "false"}};
  const MonotonicTime deadline = parse_wait_deadline(options.timeout);
  const bool should_wait = (options.should_wait || !options.timeout.empty()) && !options.should_cancel;
  Json result = session.client.post_json("/v1/drain", query);
  const auto is_waiting = [&] {
    return should_wait && (result["remaining_bytes"] != 0 || result.contains("pending"));
  };
  if (is_waiting()) {
    fmt::print(stderr,
               "Waiting for an archive node to take {} and record the drain. `obt status` gives the reason "
               "for each transfer.\n",
               format_bytes(result["remaining_bytes"]));
  }
  while (is_waiting() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(500ms);
    result = session.client.get_json("/v1/drain");
    if (result["draining"] != true)
      throw Error(ErrorCode::kInvalidArgument, "the drain of {} was cancelled, so it is in service",
                  session.node.name);
  }
  session.print_result(result, fmt::format("{} is {}; {} remain to be handed over\n", session.node.name,
                                           options.should_cancel ? "in service" : "draining",
                                           format_bytes(result["remaining_bytes"])));
  return is_waiting() ? ExitStatus::kTimeout : ExitStatus::kSuccess;
}

ExitStatus run_decommission(ClientSession& session, const DecommissionOptions& options) {
  const Json result = session.client.post_json("/v1/decommission", {{"node", options.name}});
  session.print_result(result,
                       fmt::format("{} is decommissioned: nothing waits for it until it is heard again\n",
                                   result["node"].get<std::string>()));
  return ExitStatus::kSuccess;
}

void register_decommission(Command command) {
  command.add_option("name", &set_client_action(command, run_decommission).name, "The node that is gone")
      .set_required();
  command.set_footer(
      "Pushes that only it held become failed. Example: obt decommission gs-03 --node archive-1");
}

void register_abandon(Command command) {
  TransferOptions& options = set_client_action(command, run_abandon);
  command.add_option("id", &options.id, "The transfer");
  command.add_flag("--lost", &options.targets_lost_files,
                   "On an archive node: abandon every published file that the store has lost");
  command.add_flag("--dry-run", &options.is_dry_run, "With --lost: only list them");
  command.add_flag("--predecessors", &options.targets_predecessors,
                   "Keep the transfer, and abandon whatever is not final before it in its stream");
  command.set_footer(
      "Works on the orbital node, and on an archive node while the orbital node is out of contact.");
}

void register_priority(Command command) {
  TransferOptions& options = set_client_action(command, run_priority);
  command.add_option("id", &options.id, "The transfer").set_required();
  command.add_option("priority", &options.priority, "A higher priority is sent first").set_required();
  command.set_footer("From an archive node, the change reaches the orbital node at its next contact.");
}

ExitStatus run_inhibit(ClientSession& session, const InhibitOptions& options) {
  const Json result =
      session.client.post_json("/v1/inhibit", {{"cancel", options.should_cancel ? "true" : "false"}});
  session.print_result(result, fmt::format("{} {} on its space links\n", session.node.name,
                                           options.should_cancel ? "may transmit" : "transmits nothing"));
  return ExitStatus::kSuccess;
}

void register_inhibit(Command command) {
  command.add_flag("--cancel", &set_client_action(command, run_inhibit).should_cancel,
                   "Allow transmissions again");
  command.set_footer(
      "Takes effect at once and outlasts restarts. The node still receives.\n"
      "Example: obt inhibit --node gs-03");
}

void register_drain(Command command) {
  DrainOptions& options = set_client_action(command, run_drain);
  command.add_flag("--wait", &options.should_wait, "Return once other nodes hold all of the station's data");
  command.add_option("--timeout", &options.timeout, "Wait, but exit with status 4 after this long")
      .set_value_name("DURATION");
  command.add_flag("--cancel", &options.should_cancel, "Return the station to service");
  command.set_footer("Example: obt drain --wait --node gs-03");
}

}  // namespace

void register_control_commands(Command root) {
  register_abandon(root.add_subcommand("abandon", "Abandon a transfer, which unblocks its stream"));
  register_priority(root.add_subcommand("priority", "Change a transfer's priority"));
  register_decommission(
      root.add_subcommand("decommission", "Declare a node gone for good, with whatever only it held"));
  register_drain(root.add_subcommand("drain", "Make a station hand over its data and take no new custody"));
  register_inhibit(root.add_subcommand("inhibit", "Stop all of a node's transmissions on space links"));
}

}  // namespace obt
