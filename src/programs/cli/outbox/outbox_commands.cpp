// obt commit and obt outbox.
#include <csignal>
#include <thread>

#include "api/transfer_json.h"
#include "base/platform/posix_file_system.h"
#include "programs/cli/commands.h"
#include "programs/cli/outbox/commit.h"
#include "programs/cli/outbox/drainer.h"
#include "programs/cli/text_format.h"

namespace obt {
namespace {

struct CommitOptions {
  CommitRequest request;
  GroupOptions group;
  Path outbox_directory;
  bool should_copy = false;
  bool should_link = false;
  bool should_hold = false;
  std::string unconfirmed_action = "check";
  std::string small_file_size = "64KiB";
  std::string limit;
  std::string timeout;
};

struct OutboxCommandOptions {
  Path directory;
  std::uint64_t index = 0;
};

// A kill of the job leaves no byte.
bool wait_for_commit_decision() {
  bool is_confirmed = false;
  for (int byte = std::getchar(); byte != EOF; byte = std::getchar()) {
    if (byte == 'n') throw CanceledCommitError("");  // The job knows its reason.
    if (byte == 'y') return true;
    is_confirmed = true;
  }
  return is_confirmed;
}

UnconfirmedAction parse_unconfirmed_action(std::string_view text) {
  if (text == "check") return UnconfirmedAction::kCheck;
  if (text == "commit") return UnconfirmedAction::kCommit;
  if (text == "ungroup") return UnconfirmedAction::kUngroup;
  throw UsageError(fmt::format("--if-unconfirmed: expected check, commit or ungroup, not \"{}\"", text));
}

Json describe_entry_fields(const OutboxEntry& entry) {
  Json fields{{"index", entry.index}, {"name", entry.record.name}, {"size_bytes", entry.record.size_bytes}};
  if (entry.record.group_member) fields["group"] = describe_group_member(*entry.record.group_member);
  return fields;
}

void print_commit_event(bool use_json, std::string_view event, const OutboxEntry& entry) {
  Json document = {{"event", event}};
  document.update(describe_entry_fields(entry));
  print_progress(use_json, document, fmt::format("{} {}\n", event, describe_entry(entry)));
}

ExitStatus run_commit(const GlobalOptions& global_options, const CommitOptions& options) try {
  if (options.should_copy && options.should_link) throw UsageError("--copy and --link exclude each other");
  if (options.request.source_path.empty() || options.outbox_directory.empty())
    throw UsageError("the path and --outbox must not be empty");
  std::signal(SIGPIPE, SIG_IGN);
  const auto print_event = std::bind_front(print_commit_event, global_options.use_json);
  CommitRequest request = options.request;
  request.group_member = options.group.create_member(request.keep_latest);
  if (options.should_copy) request.capture_mode = CaptureMode::kCopy;
  if (options.should_link) request.capture_mode = CaptureMode::kLink;
  if (!options.limit.empty()) request.limit_bytes = parse_option("--limit", options.limit, parse_byte_size);
  request.handle_capture = std::bind_front(print_event, "captured");
  if (options.should_hold) request.wait_for_confirmation = wait_for_commit_decision;
  request.unconfirmed_action = parse_unconfirmed_action(options.unconfirmed_action);
  request.small_file_bytes = parse_option("--copy-below", options.small_file_size, parse_byte_size);
  const MonotonicTime deadline =
      options.timeout.empty()
          ? MonotonicTime::max()
          : std::chrono::steady_clock::now() + parse_option("--timeout", options.timeout, parse_duration);

  check_outbox_location(options.outbox_directory, request);
  PosixFileSystem file_system;
  CheckpointOutbox outbox(file_system, options.outbox_directory, CheckpointOutbox::Mode::kCreateIfMissing);
  std::optional<OutboxEntry> entry = try_commit(outbox, request);
  if (!entry) {
    fmt::print(stderr, "obt: outbox {0} is full; waiting for `obt watch {0} --outbox` to push its entries\n",
               options.outbox_directory.string());
  }
  for (; !entry; entry = try_commit(outbox, request)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      fmt::print(stderr, "obt: the outbox is still full after --timeout {}; nothing is committed\n",
                 options.timeout);
      return ExitStatus::kTimeout;
    }
    std::this_thread::sleep_for(100ms);
  }
  print_event("committed", *entry);
  try {
    for (const OutboxEntry& older_entry : outbox.supersede_entries(request.keep_latest, entry->index))
      print_event("superseded", older_entry);
  } catch (const Error& error) {
    fmt::print(stderr, "obt: older entries are not superseded: {}\n", error.what());
  }
  if (!request.group_member || entry->record.group_member) return ExitStatus::kSuccess;
  fmt::print(stderr, "obt: {} is archived as {}, outside its group: the job has ended before it was whole\n",
             request.source_path.string(), entry->record.name);
  return ExitStatus::kAbandonedOrFailed;
} catch (const CanceledCommitError& error) {
  if (*error.what() != '\0')
    fmt::print(stderr, "obt: {} is not committed: {}\n", options.request.source_path.string(), error.what());
  return ExitStatus::kAbandonedOrFailed;
}

ExitStatus run_outbox_list(const GlobalOptions& global_options, const OutboxCommandOptions& options) {
  constexpr std::array kStateNames = {"committing", "committed", "blocked", "superseded", "interrupted"};
  PosixFileSystem file_system;
  Json entries = Json::array();
  std::vector<TableRow> rows = {{"INDEX", "NAME", "SIZE", "STATE", "REASON"}};
  for (const OutboxEntry& entry :
       CheckpointOutbox(file_system, options.directory, CheckpointOutbox::Mode::kOpenExisting)
           .list_entries()) {
    const char* state = kStateNames.at(static_cast<std::size_t>(entry.state));
    entries.emplace_back(describe_entry_fields(entry))
        .update(
            {{"source", entry.record.source_path}, {"state", state}, {"reason", explain_entry_state(entry)}});
    rows.push_back({std::to_string(entry.index), entry.record.name, format_bytes(entry.record.size_bytes),
                    state, explain_entry_state(entry)});
  }
  print_result(global_options.use_json, {{"entries", entries}},
               entries.empty() ? "The outbox is empty.\n" : format_table(rows));
  return ExitStatus::kSuccess;
}

ExitStatus run_outbox_discard(const GlobalOptions& global_options, const OutboxCommandOptions& options) {
  // A drainer locks a blocked entry during each retry.
  const MonotonicTime deadline = std::chrono::steady_clock::now() + 5s;
  PosixFileSystem file_system;
  CheckpointOutbox outbox(file_system, options.directory, CheckpointOutbox::Mode::kOpenExisting);
  for (;; std::this_thread::sleep_for(50ms)) {
    try {
      const OutboxEntry entry = outbox.discard_entry(options.index);
      print_result(global_options.use_json, describe_entry_fields(entry),
                   fmt::format("discarded {}\n", describe_entry(entry)));
      return ExitStatus::kSuccess;
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kUnavailable || std::chrono::steady_clock::now() >= deadline) throw;
    }
  }
}

template <typename Options>
Options& set_local_action(Command command, ExitStatus (*run)(const GlobalOptions&, const Options&)) {
  const auto options = std::make_shared<Options>();
  command.set_action(
      [options, run](const GlobalOptions& global_options) { return run(global_options, *options); });
  return *options;
}

void register_commit_command(Command root) {
  Command command =
      root.add_subcommand("commit", "Add a finished checkpoint to an outbox, without a running node");
  CommitOptions& options = set_local_action(command, run_commit);
  command.add_option("path", &options.request.source_path, "A file or directory").set_required();
  command.add_option("--outbox", &options.outbox_directory, "The outbox, which is created if it is missing")
      .set_value_name("DIRECTORY")
      .set_required();
  command.add_option("--name", &options.request.name, "The name in the archive (default: that of the path)");
  command.add_option("--member", &options.request.member_names, "Commit only these paths below the directory")
      .set_value_name("NAME");
  command.add_flag("--copy", &options.should_copy, "Copy the files, because the job will overwrite them");
  command.add_flag("--link", &options.should_link, "Link the files even if the name seems to be reused");
  command.add_flag("--hold", &options.should_hold,
                   "After the capture, wait for `y` or the end of standard input. `n` cancels with status 5, "
                   "and so does an added file if the input is empty");
  command
      .add_option("--if-unconfirmed", &options.unconfirmed_action,
                  "If that input is empty: `check` for added files (default), `commit`, or `ungroup`, which "
                  "commits it as weights-only-NAME")
      .set_value_name("ACTION");
  command.add_option("--copy-below", &options.small_file_size, "Always copy smaller files (default: 64KiB)")
      .set_value_name("SIZE");
  command
      .add_option("--limit", &options.limit,
                  "Wait while the outbox would exceed this (default: the free space)")
      .set_value_name("SIZE");
  command.add_option("--timeout", &options.timeout, "End that wait with status 4 after this long")
      .set_value_name("DURATION");
  command.add_option("--keep-latest", &options.request.keep_latest, "Supersede all but the newest N entries")
      .set_value_name("N")
      .set_range(1, 1'000'000);
  options.group.add_options(command);
  command.set_footer(
      "Prints `captured` once the job may delete the path, and `committed` once the entry is durable.\n"
      "Example: obt commit output/step-500 --outbox output/outbox");
}

}  // namespace

void register_outbox_commands(Command root) {
  register_commit_command(root);
  Command outbox = root.add_subcommand("outbox", "List or discard the entries of an outbox");
  Command list = outbox.add_subcommand("list", "Show the entries, and what blocks them");
  list.add_option("directory", &set_local_action(list, run_outbox_list).directory, "The outbox")
      .set_required();
  Command discard = outbox.add_subcommand("discard", "Delete an entry without pushing it");
  OutboxCommandOptions& options = set_local_action(discard, run_outbox_discard);
  discard.add_option("directory", &options.directory, "The outbox").set_required();
  discard.add_option("index", &options.index, "As `obt outbox list` shows it").set_required();
}

}  // namespace obt
