// obt status, wait, events and dashboard.
#include <thread>

#include "api/parameters.h"
#include "programs/cli/commands.h"
#include "programs/cli/file_selector.h"
#include "programs/cli/group_commands.h"
#include "programs/cli/node_text.h"
#include "programs/cli/problem_text.h"
#include "programs/cli/text_format.h"
#include "programs/cli/transfer_text.h"
#include "programs/cli/transfer_wait.h"

namespace obt {
namespace {

constexpr std::uint64_t kDefaultTableRowCount = 100;
constexpr std::size_t kMaximumDefaultNodeCount = 16;
constexpr std::uint64_t kRecentFinalRowCount = 10;
// A failed pull in contact notices within this time that its object has been put.
constexpr Duration kShardLookupTimeout = 3s;

struct StatusOptions {
  std::string id;
  QueryParameters filters;
  std::optional<std::uint64_t> limit;
  bool lists_nodes = false;
};

struct WaitOptions {
  std::string id;
  std::string timeout;
};

struct EventOptions {
  std::uint64_t after_cursor = 0;
  bool should_follow = false;
};

// Other text than a path is passed on, so that a mistyped id is reported as one.
std::string resolve_argument(ClientSession& session, const std::string& text) {
  return text.find('/') == text.npos || text.starts_with("..") ? text : resolve_transfer_id(session, text);
}

std::string format_node_summary(const Json& page) {
  const Json& storage = page["storage"];
  std::string text = fmt::format(
      "{} ({}): storage {} of {} used, {} of it evictable\nTransfers:", page["node"].get<std::string>(),
      page["role"].get<std::string>(), format_bytes(storage["used_bytes"]),
      format_bytes(storage["capacity_bytes"]), format_bytes(storage["evictable_bytes"]));
  for (const auto& [state, count] : page["counts"].items())
    text += fmt::format(" {} {},", count.dump(), state);
  text.back() = '\n';
  if (page.value("is_catching_up", false))
    text += "This list may be outdated: the node has not read all of the archive's records yet.\n";
  if (page.contains("warning")) text += fmt::format("Warning: {}\n", page["warning"].get<std::string>());
  return text;
}

void print_table(std::string_view title, const Json& page) {
  if (page["transfers"].empty()) return;
  fmt::print("\n{}\n{}", title, format_transfer_table(page["transfers"], page["time"]));
}

// Without --state and --limit, final transfers get a table of their own, so they cannot hide unfinished ones.
void print_status_text(ApiClient& client, const StatusOptions& options) {
  QueryParameters query = options.filters;
  query["limit"] = std::to_string(options.limit.value_or(kDefaultTableRowCount));
  const bool has_two_tables = query["state"].empty() && !options.limit;
  if (has_two_tables) query["state"] = "queued,active,failed";
  const Json page = client.get_json("/v1/status", query);
  fmt::print("{}", format_node_summary(page));
  if (const Json nodes = page.value("nodes", Json::array()); !nodes.empty()) {
    const bool is_listed = options.lists_nodes || nodes.size() <= kMaximumDefaultNodeCount;
    fmt::print("\n{}", is_listed ? format_node_table(nodes, page["time"]) : format_node_digest(nodes));
    fmt::print("{}", format_fleet_state(page));
  }
  fmt::print("{}", format_problems(page.value("problems", Json::array())));
  if (const Json steps = page.value("group_steps", Json::array()); !steps.empty())
    fmt::print("\nNewest steps of groups:\n{}", format_step_table(steps));
  if (has_two_tables) {
    query["state"] = "visible,refused,abandoned";
    if (page["counts"].contains("recovered")) query["state"] += ",recovered";
    query["limit"] = std::to_string(kRecentFinalRowCount);
    print_table("Newest final transfers (more with --state or --limit):",
                client.get_json("/v1/status", query));
  }
  print_table(has_two_tables ? "Unfinished transfers:" : "Matching transfers:", page);
  report_truncation(page);
}

ExitStatus run_status(ClientSession& session, const StatusOptions& options) {
  if (const auto query = parse_group_selector(session, options.id); query && !query->contains("rank"))
    return print_group_steps(session, *query, options.limit);
  if (!options.id.empty()) {
    const Json transfer = session.client.get_transfer(resolve_argument(session, options.id));
    session.print_result(transfer, format_transfer_details(transfer, session.node.name));
  } else if (session.use_json) {
    QueryParameters query = options.filters;
    if (options.limit) query["limit"] = std::to_string(*options.limit);
    session.client.stream_response("/v1/status", query, write_standard_output);
  } else {
    print_status_text(session.client, options);
  }
  return ExitStatus::kSuccess;
}

bool is_failed_pull(const Json& transfer) {
  return !transfer.is_null() && transfer["state"] == "failed" && transfer["direction"] == "pull";
}

ExitStatus run_wait(ClientSession& session, const WaitOptions& options) {
  const MonotonicTime deadline = parse_wait_deadline(options.timeout);
  if (!wait_for_node(session, deadline)) {
    fmt::print(stderr, "obt: timeout: node {} has not answered\n", session.node.name);
    return ExitStatus::kTimeout;
  }
  const MonotonicTime lookup_deadline =
      std::min(deadline, std::chrono::steady_clock::now() + kShardLookupTimeout);
  const std::string id = resolve_argument(session, options.id);
  Json transfer = wait_for_transfer(session, id, deadline);
  while (is_failed_pull(transfer) && std::chrono::steady_clock::now() < lookup_deadline) {
    std::this_thread::sleep_for(100ms);
    transfer = wait_for_transfer(session, id, deadline);
  }
  if (!transfer.is_null())
    session.print_result(transfer, format_transfer_details(transfer, session.node.name));
  const ExitStatus status = get_exit_status(transfer, ExitStatus::kTimeout);
  if (status == ExitStatus::kTimeout) {
    fmt::print(stderr, "obt: timeout: transfer {} is {}\n", options.id,
               transfer.is_null() ? "unknown to " + session.node.name + ", or that node has not answered"
                                  : "not final yet");
  }
  return status;
}

std::string format_event(const Json& event) {
  return format_table(
      {{event["cursor"].dump(), event["final_time"].is_null() ? "-" : event["final_time"], event["state"],
        event["id"], event["node"], event["direction"], event["stream"], event["name"],
        "token=" + event.value("abandoned_by", event.value("submitted_by", "-")),
        event.value("path", event["reason"]).get<std::string>() +
            (event.contains("completed_step") ? "  completes " + event.value("completed_step", "") : "")}});
}

// Prints the next page of events and returns its cursor.
std::uint64_t print_events(ClientSession& session, std::uint64_t cursor, bool should_wait) {
  const Json page = session.client.get_json(
      "/v1/events", {{"after", std::to_string(cursor)}, {"wait", should_wait ? "20s" : "0s"}});
  for (const Json& event : page["events"]) session.print_result(event, format_event(event));
  return page["cursor"];
}

ExitStatus run_events(ClientSession& session, const EventOptions& options) {
  std::uint64_t cursor = options.after_cursor;
  for (std::optional<std::uint64_t> previous_cursor; previous_cursor != cursor;) {
    previous_cursor = std::exchange(cursor, print_events(session, cursor, false));
  }
  while (options.should_follow) {
    try {
      cursor = print_events(session, cursor, true);
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable) throw;
      fmt::print(stderr, "obt: {}; retrying\n", error.what());
      std::this_thread::sleep_for(1s);
    }
  }
  return ExitStatus::kSuccess;
}

void register_status(Command command) {
  StatusOptions& options = set_client_action(command, run_status);
  command.add_option("id", &options.id, "Show one transfer: its custodians, blocker, next pass and ETA");
  command.add_option("--orbital-node", &options.filters["node"], "Only this orbital node's transfers");
  command.add_option("--stream", &options.filters["stream"], "Only this stream");
  command
      .add_option("--search", &options.filters["search"],
                  "Only where this is part of a file's, stream's or node's name")
      .set_value_name("TEXT");
  command.add_flag("--nodes", &options.lists_nodes,
                   "List each node's version, key and plan, also in a large fleet");
  command.add_option("--direction", &options.filters["direction"], "Only this direction")
      .set_choices({"push", "pull"});
  command
      .add_option("--state", &options.filters["state"],
                  "Only these states: queued,active,failed,visible,refused,abandoned,recovered")
      .set_validator(parse_states);
  command.add_option("--limit", &options.limit,
                     "The newest N transfers; 0 for all (default: 100, or 10000 with --json)");
  command.add_option("--before", &options.filters["before"], "Continue a truncated listing")
      .set_value_name("ID");
  command.set_footer(
      "An archive node shows the fleet.\nExample: obt status --state queued,failed --node archive-1");
}

void register_wait(Command command) {
  WaitOptions& options = set_client_action(command, run_wait);
  command.add_option("id", &options.id, "The transfer").set_required();
  command
      .add_option("--timeout", &options.timeout, "Seconds, or a duration such as 10m; by default unlimited")
      .set_value_name("DURATION");
  command.set_footer("Exit status: 0 visible, 3 refused, 4 timeout, 5 abandoned, failed or recovered.");
}

void register_events(Command command) {
  EventOptions& options = set_client_action(command, run_events);
  command.add_option("--after,--cursor", &options.after_cursor, "Start after the event with this cursor");
  command.add_flag("-f,--follow", &options.should_follow,
                   "Keep printing new events, also across restarts of the node");
  command.set_footer(
      "Prints one line for each event, which starts with its cursor.\nExample: obt events --follow --after "
      "1200 --json --node archive-1");
}

void register_dashboard(Command command) {
  command.set_footer("The address contains the node's API token. An archive node shows the fleet.");
  command.set_action([](const GlobalOptions& options) {
    const ClientSession session(options);
    const std::string url = format_dashboard_url(session.cluster, session.node);
    session.print_result({{"url", url}}, url + '\n');
    return ExitStatus::kSuccess;
  });
}

}  // namespace

void register_status_commands(Command root) {
  register_status(
      root.add_subcommand("status", "Show where transfers are, why they wait and when they will land"));
  register_wait(root.add_subcommand("wait", "Wait until a transfer is final or failed"));
  register_events(root.add_subcommand("events", "Print each publication, refusal and abandonment once"));
  register_dashboard(root.add_subcommand("dashboard", "Print the address of a node's dashboard"));
}

}  // namespace obt
