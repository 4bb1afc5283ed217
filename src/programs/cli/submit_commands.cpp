// obt push, pull and put.
#include <set>

#include "base/config/csv_table.h"
#include "programs/cli/commands.h"
#include "programs/cli/data_sets.h"
#include "programs/cli/shard_commands.h"
#include "programs/cli/shard_progress.h"
#include "programs/cli/submission_options.h"
#include "programs/cli/text_format.h"
#include "programs/cli/transfer_text.h"
#include "programs/cli/transfer_wait.h"
#include "programs/cli/upload.h"

namespace obt {
namespace {

constexpr Duration kAdmissionTimeout = 5s;
constexpr Duration kAdmissionPollInterval = 50ms;

struct SubmitOptions {
  SubmissionOptions common;
  GroupOptions group;
  Path path;
  std::string name;
  std::string destinations;
  std::string idempotency_key;
  bool should_wait = false;
  bool is_data_set = false;
  std::string timeout;
  std::string prefetch;

  void add_options(Command command) {
    common.add_options(command);
    command.add_option("--idempotency-key", &idempotency_key,
                       "A retry with the same key returns the first transfer");
    command.add_flag("--wait", &should_wait, "Wait until the transfer is final or failed");
    command
        .add_option("--timeout", &timeout,
                    "Wait, but exit with status 4 after this long; the transfer continues")
        .set_value_name("DURATION");
  }

  Submission create_submission() const {
    Submission submission = common.create_submission();
    submission.name = name;
    submission.group_member = group.create_member(submission.keep_latest);
    submission.idempotency_key = idempotency_key;
    if (prefetch.empty()) return submission;
    submission.prefetch_bytes = parse_option("--prefetch", prefetch, parse_byte_size);
    if (submission.prefetch_bytes == 0)
      throw UsageError("--prefetch must hold the largest shard, so it cannot be 0");
    if (submission.deadline)
      throw UsageError(
          "--prefetch excludes --deadline, because the job's deletions decide when a pull begins");
    return submission;
  }

  std::optional<MonotonicTime> get_wait_deadline() const {
    return should_wait || !timeout.empty() ? std::optional(parse_wait_deadline(timeout)) : std::nullopt;
  }
};

// Replaces `transfer` with its state after the wait, if there is one.
ExitStatus finish_submission(ClientSession& session, Json& transfer,
                             std::optional<MonotonicTime> wait_deadline, bool shows_progress = true) {
  const ExitStatus status = get_exit_status(transfer, ExitStatus::kSuccess);
  if (!wait_deadline || status != ExitStatus::kSuccess) return status;
  if (Json outcome = wait_for_transfer(session, transfer["id"], *wait_deadline, shows_progress);
      !outcome.is_null()) {
    transfer = std::move(outcome);
  }
  return get_exit_status(transfer, ExitStatus::kTimeout);
}

// Accepted transfers are printed whatever fails afterwards, so that the caller does not submit them again.
ExitStatus run_after_acceptance(const std::function<ExitStatus()>& operation) {
  try {
    return operation();
  } catch (const std::exception& error) {
    fmt::print(stderr, "obt: {}\n", error.what());
    return ExitStatus::kError;
  }
}

// The node can refuse a pull only once the archive has told it the size. In a contact that is one round trip.
void wait_for_admission(ApiClient& client, Json& transfer) {
  for (Duration elapsed = 0s; elapsed < kAdmissionTimeout; elapsed += kAdmissionPollInterval) {
    using enum ReasonCode;
    const bool is_out_of_contact =
        std::set{kWaitingForContact, kPlanExhausted, kArchiveUnreachable, kPeerIncompatible,
                 kTransmitterInhibited}
            .contains(parse_reason_code(transfer["reason_code"].get<std::string>()));
    if (is_final_or_failed(transfer) || is_out_of_contact || !transfer["size_bytes"].is_null()) break;
    transfer = client.get_transfer(transfer["id"], kAdmissionPollInterval);
  }
}

ExitStatus report_submission(ClientSession& session, Json transfer,
                             std::optional<MonotonicTime> wait_deadline, bool awaits_admission = false) {
  if (wait_deadline && !session.use_json && !transfer.contains("final_time")) {
    fmt::print(stderr, "Accepted as {}. Interrupting the wait does not stop it.\n",
               transfer["id"].get<std::string>());
  }
  const ExitStatus status = run_after_acceptance([&] {
    if (awaits_admission) wait_for_admission(session.client, transfer);
    return finish_submission(session, transfer, wait_deadline);
  });
  if (transfer["direction"] == "pull" && transfer.value("is_deleted", false)) {
    fmt::print(stderr, "obt: {} was delivered and has been deleted; a new idempotency key pulls it again\n",
               transfer["path"].get<std::string>());
  }
  session.print_result(transfer, format_transfer_details(transfer, session.node.name));
  return status;
}

ExitStatus run_push(ClientSession& session, const SubmitOptions& options) {
  const auto wait_deadline = options.get_wait_deadline();
  try {
    return report_submission(
        session, push_upload(session.client, open_upload(options.path), options.create_submission()),
        wait_deadline);
  } catch (const Error& error) {
    if (error.get_code() != ErrorCode::kStorageExhausted) throw;
    fmt::print(stderr, "obt: refused: {}\n", error.what());
    return ExitStatus::kRefused;
  }
}

std::set<NodeId> parse_destinations(const ClusterConfig& cluster, const std::string& text) {
  const std::vector<NodeId> orbital_nodes = cluster.list_nodes(Role::kOrbital);
  if (text == "all") return {orbital_nodes.begin(), orbital_nodes.end()};
  std::set<NodeId> destinations;
  for (const std::string& name : split_csv_line(text, ',')) {
    const NodeConfig& node = cluster.get_node(trim_whitespace(name));
    if (node.role != Role::kOrbital)
      throw UsageError(fmt::format("--to: {} is not an orbital node", node.name));
    destinations.insert(node.id);
  }
  if (destinations.empty()) throw UsageError("--to names no node");
  return destinations;
}

ExitStatus finish_ground_requests(ClientSession& session, Json& transfers,
                                  std::optional<MonotonicTime> wait_deadline, bool is_data_set) {
  ExitStatus status = ExitStatus::kSuccess;
  std::set<std::string> blocked_nodes;  // A failed pull blocks the later ones of its stream.
  std::optional<ShardProgress> progress;
  if (wait_deadline && is_data_set) progress.emplace("Finished", transfers.size());
  if (wait_deadline)
    wait_deadline = std::max<MonotonicTime>(*wait_deadline, std::chrono::steady_clock::now());
  for (Json& transfer : transfers) {
    const std::optional<MonotonicTime> no_deadline;
    const auto& deadline = blocked_nodes.contains(transfer["node"]) ? no_deadline : wait_deadline;
    status = std::max(status, deadline && is_wait_over(*deadline)
                                  ? get_exit_status(transfer, ExitStatus::kTimeout)
                                  : finish_submission(session, transfer, deadline, !progress));
    if (progress && is_final_or_failed(transfer)) progress->add_shards(1);
    if (transfer["state"] == "failed") blocked_nodes.insert(transfer["node"]);
  }
  return status;
}

ExitStatus request_from_ground(ClientSession& session, const SubmitOptions& options) {
  const auto wait_deadline = options.get_wait_deadline();
  const Submission submission = options.create_submission();
  const std::set<NodeId> destinations = parse_destinations(session.cluster, options.destinations);
  const bool is_data_set = options.name.ends_with('/');
  Json result{{"transfers", Json::array()}};
  if (is_data_set) result["pull_counts"] = Json::object();
  Json& transfers = result["transfers"];
  const ExitStatus status = run_after_acceptance([&] {
    if (is_data_set) {
      pull_data_set(session, submission, destinations, session.use_json || wait_deadline, result);
    } else {
      for (const NodeId id : destinations)
        transfers.push_back(session.client.pull_shard(submission, session.cluster.get_node(id).name));
    }
    return finish_ground_requests(session, transfers, wait_deadline, is_data_set);
  });
  std::string text =
      transfers.empty() ? "" : format_transfer_table(transfers, std::chrono::system_clock::now());
  if (is_data_set) {
    std::uint64_t pull_count = 0;
    for (const Json& count : result["pull_counts"]) pull_count += count.get<std::uint64_t>();
    if (pull_count > transfers.size())
      text += fmt::format("Accepted {} pulls for {} nodes; `obt status` lists them.\n", pull_count,
                          result["pull_counts"].size());
  }
  if (!text.empty()) session.print_result(result, text);
  return status;
}

// In a contact, the listing takes a few round trips, and the node then makes the first pulls.
void wait_for_prefix_listing(ApiClient& client, Json& request) {
  Json previous_reason;
  for (Duration elapsed = 0s; elapsed < kAdmissionTimeout; elapsed += kAdmissionPollInterval) {
    const bool makes_progress =
        request["reason_code"] == "waiting_for_reply" || request["reason"] != previous_reason;
    // Only the release of further shards is progress once the request waits for its first one.
    const bool is_released =
        !request.value("blocked_by", Json()).is_null() && request["reason_code"] != "waiting_for_predecessor";
    if (!makes_progress || is_released || is_final_or_failed(request)) return;
    previous_reason = request["reason"];
    request = client.get_transfer(request["id"], kAdmissionPollInterval);
  }
}

// The ids of a prefix's pulls ascend to that of the request, and have its time.
Json list_prefix_pulls(ApiClient& client, const Json& request) {
  Json pulls = client.get_json(
      "/v1/status", {{"stream", request["stream"]}, {"direction", "pull"}, {"limit", "0"}})["transfers"];
  std::erase_if(pulls.get_ref<Json::array_t&>(), [&](const Json& pull) {
    const bool is_delivered_request = pull["state"] == "visible" && !pull.contains("sequence");
    return is_delivered_request || pull["submit_time"] != request["submit_time"] ||
           pull.value("prefix", Json()) != request["prefix"];
  });
  return pulls;
}

// Prints the pulls that the node has made of the prefix so far, and then PREFIX/* unless all have arrived.
ExitStatus pull_prefix_in_orbit(ClientSession& session, const SubmitOptions& options) {
  const auto wait_deadline = options.get_wait_deadline();
  Json result{{"transfers", Json::array()}, {"pull_counts", Json::object()}};
  session.client.pull_data_set(options.create_submission(), {}, /*transfer_limit=*/0, result);
  result.erase("pull_counts");
  Json request = result["transfers"].at(0);
  const ExitStatus status = run_after_acceptance([&] {
    wait_for_prefix_listing(session.client, request);
    if (wait_deadline) wait_for_transfer(session, request["id"], *wait_deadline, /*shows_progress=*/false);
    session.client.set_cancellation_check([] { return false; });
    result["transfers"] = list_prefix_pulls(session.client, request);
    ExitStatus worst_status = ExitStatus::kSuccess;
    for (const Json& pull : result["transfers"])
      worst_status = std::max(
          worst_status, get_exit_status(pull, wait_deadline ? ExitStatus::kTimeout : ExitStatus::kSuccess));
    return worst_status;
  });
  session.print_result(result, format_transfer_table(result["transfers"], std::chrono::system_clock::now()));
  return status;
}

ExitStatus run_pull(ClientSession& session, const SubmitOptions& options) {
  if (!options.destinations.empty()) return request_from_ground(session, options);
  if (session.node.role == Role::kArchive) throw UsageError("on an archive node, pull needs --to NODES");
  if (options.name.ends_with('/')) return pull_prefix_in_orbit(session, options);
  const auto wait_deadline = options.get_wait_deadline();
  const Submission submission = options.create_submission();
  return report_submission(session, session.client.pull_shard(submission), wait_deadline,
                           !wait_deadline && submission.if_infeasible == InfeasiblePolicy::kRefuse);
}

ExitStatus run_put(ClientSession& session, const SubmitOptions& options) {
  if (options.is_data_set) return put_data_set(session, options.path, options.name);
  const Upload upload = open_upload(options.path);
  const Json shard = session.client.put_shard(options.name, upload.is_directory, upload.size_bytes,
                                              upload.source, upload.local_source);
  session.print_result(shard, format_table({{"object", shard["object"]},
                                            {"size", format_bytes(shard["size_bytes"])},
                                            {"size on uplink", format_bytes(shard["payload_bytes"])},
                                            {"sha256", shard["sha256"]}}));
  return ExitStatus::kSuccess;
}

void register_push(Command command) {
  SubmitOptions& options = set_client_action(command, run_push);
  command.add_option("path", &options.path, "A file, a directory, or - for standard input").set_required();
  options.add_options(command);
  options.common.add_push_options(command);
  options.group.add_options(command);
  command.add_option("--name", &options.name,
                     "The name in the archive; by default the path's last component");
  command.set_footer(
      "Returns once the node holds the data durably, so you may delete the source.\n"
      "Example: obt push step-4000/ --stream checkpoints --deadline 3h --node sat-01");
}

void register_pull(Command command) {
  SubmitOptions& options = set_client_action(command, run_pull);
  command
      .add_option(
          "object", &options.name,
          "A shard, PREFIX/ for all below it, objects/NODE/STREAM/SEQUENCE|latest, or groups/GROUP/STEP/RANK")
      .set_required();
  options.add_options(command);
  command
      .add_option("--to", &options.destinations,
                  "On an archive node: orbital nodes, separated by commas, or `all`")
      .set_value_name("NODES");
  command
      .add_option(
          "--prefetch", &options.prefetch,
          "The stream has at most this much in the inbox or under way; deleting a file admits the next")
      .set_value_name("SIZE");
  command.set_footer(
      "The shard appears as DATA_DIRECTORY/inbox/STREAM/SEQUENCE/NAME. Delete it to free its space.\n"
      "Examples: obt pull corpus/shard-17 --stream training --node sat-01\n"
      "          obt pull objects/sat-01/checkpoints/latest --stream restore --node sat-02\n"
      "          obt pull corpus/ --stream training --prefetch 20GB --node sat-01\n"
      "          obt pull corpus/ --stream training --node archive-1 --to sat-01,sat-02");
}

void register_put(Command command) {
  SubmitOptions& options = set_client_action(command, run_put);
  command.add_option("path", &options.path, "A file, a directory, or - for standard input").set_required();
  command.add_option("object", &options.name, "The name that `obt pull` asks for").set_required();
  command.add_flag("--each", &options.is_data_set,
                   "Store each new or changed file of the directory as the shard OBJECT/RELATIVE_PATH");
  command.set_footer(
      "Putting an object again replaces it for later pulls.\n"
      "Example: obt put shard-17.jsonl corpus/shard-17 --node archive-1");
}

}  // namespace

void register_submit_commands(Command root) {
  register_push(root.add_subcommand("push", "Send a file or directory from an orbital node to the archive"));
  register_pull(root.add_subcommand("pull", "Request a shard from the archive for an orbital node"));
  register_put(root.add_subcommand("put", "Store a shard in the archive for nodes to pull"));
  register_shards_command(root);
  register_tree_command(root);
}

}  // namespace obt
