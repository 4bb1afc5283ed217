// obt watch.
#include <thread>

#include "cli/commands.h"
#include "cli/submission_options.h"
#include "cli/text_format.h"
#include "cli/watch/content_checks.h"
#include "cli/watch/idle_report.h"
#include "cli/watch/watch_state.h"
#include "manifest/hash_chain.h"

namespace obt {
namespace {

constexpr Duration kScanInterval = 250ms;
constexpr int kPauseToScanTimeRatio = 20;  // Limits the CPU share of scans in a large tree.
constexpr Duration kMaximumRetryInterval = 30s;
constexpr Duration kIdleReportDelay = 5s;

struct WatchOptions {
  SubmissionOptions common;
  Path directory;
  Path marker;
  std::string framework;
  std::string pattern;
  bool is_recursive = false;
  Path state_path;
  bool should_exit_when_idle = false;
};

CompletionRule select_completion_rule(const WatchOptions& options) {
  if (!options.marker.empty() + !options.framework.empty() + !options.pattern.empty() != 1)
    throw UsageError("exactly one of --framework, --marker and --pattern is required");
  if (!options.framework.empty()) return create_framework_rule(options.framework);
  if (options.pattern.find('/') != std::string::npos)
    throw UsageError("--pattern matches file names, so it must not contain '/'; use --recursive");
  if (!options.pattern.empty()) return create_file_rule(options.pattern);
  const Path marker = options.marker.lexically_normal();
  if (marker.parent_path() == ".." && marker.filename() != "..")
    return create_tracker_rule(marker.filename());
  if (marker.is_absolute() || *marker.begin() == ".." || marker == ".")
    throw UsageError(
        "--marker must be a path inside each checkpoint, or ../NAME for a file that names the newest");
  return create_marker_rule(marker);
}

bool is_whole_directory(const Checkpoint& checkpoint) {
  return checkpoint.inspection.member_names.empty() && std::filesystem::is_directory(checkpoint.path);
}

std::string compute_upload_sha256(const Upload& upload) {
  Sha256Hasher hasher;
  Bytes chunk(256 * kKibibyte);
  while (const std::size_t count = upload.source(chunk)) hasher.append_bytes({chunk.data(), count});
  return format_hex(hasher.get_digest());
}

class Watcher {
 public:
  Watcher(ClientSession& session, const WatchOptions& options)
      : session_(session),
        options_(options.common),
        scan_{options.directory, options.common.stream, select_completion_rule(options),
              options.is_recursive || !options.framework.empty()},
        state_(std::filesystem::absolute(options.state_path.empty()
                                             ? options.directory / (".obt-watch-" + options.common.stream)
                                             : options.state_path)),
        idle_report_(scan_, options.should_exit_when_idle ? 0s : kIdleReportDelay) {}

  std::optional<Checkpoint> find_next() {
    // One scan can miss a checkpoint that finishes or is renamed during it, and yet see a later one.
    std::vector<Checkpoint> pending = scan_pending();
    if (!pending.empty() || !state_.list_vanished(result_.checkpoints).empty()) pending = scan_pending();
    for (const Checkpoint& checkpoint : state_.list_vanished(result_.checkpoints)) {
      constexpr std::string_view kCause = "it was removed or rewritten before the node confirmed it";
      report_skip(checkpoint, kCause);
      state_.mark_vanished(checkpoint, kCause);
    }
    state_.set_pending(pending);
    idle_report_.print_new_conditions(result_);
    return pending.empty() ? std::nullopt : std::optional(pending.front());
  }

  // Returns the error that prevented the push, after printing it. A refusal is kStorageExhausted.
  std::optional<ErrorCode> try_push(const Checkpoint& checkpoint) {
    try {
      return push_checkpoint(checkpoint) ? std::nullopt : std::optional(ErrorCode::kStorageExhausted);
    } catch (const std::runtime_error& exception) {
      fmt::print(stderr, "obt: {}: {}\n", checkpoint.path.string(), exception.what());
      const auto* error = dynamic_cast<const Error*>(&exception);
      if (error == nullptr) return ErrorCode::kIo;
      if (error->get_code() != ErrorCode::kAlreadyExists) return error->get_code();
      state_.mark_pushed(checkpoint);  // Pushed, then modified.
      return std::nullopt;
    }
  }

  bool has_skipped() const { return has_skipped_; }
  bool has_found_other_framework() const { return idle_report_.has_found_other_framework(); }

 private:
  void report_skip(const Checkpoint& checkpoint, std::string_view cause) {
    fmt::print(stderr, "obt: skipped {}: {}\n", escape_text(checkpoint.name), cause);
    has_skipped_ = true;
  }

  std::vector<Checkpoint> scan_pending() {
    result_ = scan_.scan_directory();
    std::vector<Checkpoint> pending;
    std::erase_if(result_.checkpoints, [&](const Checkpoint& checkpoint) {
      if (state_.is_done(checkpoint)) return false;
      const std::string reason = find_wait_reason(checkpoint);
      if (reason.empty()) {
        pending.push_back(checkpoint);
      } else {
        result_.wait_reasons[checkpoint.name] = reason;
      }
      return !reason.empty();
    });
    return pending;
  }

  std::string find_wait_reason(const Checkpoint& checkpoint) const {
    try {
      const std::string reason = checkpoint.inspection.find_wait_reason();
      const FileTime previous_time = state_.get_pushed_write_time(checkpoint.name);
      const bool is_rewritten = previous_time != FileTime::min() && is_whole_directory(checkpoint);
      return reason.empty() && is_rewritten ? find_stale_rank_file(checkpoint.path, previous_time) : reason;
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }

  // Lightning's save_last writes each checkpoint a second time, as last.ckpt or last-vN.ckpt. Returns the
  // name of the stream's newest push if that has the same bytes, and is visible or on its way.
  std::optional<std::string> find_equal_push(const Checkpoint& checkpoint,
                                             std::optional<std::uint64_t> size_bytes) {
    if (checkpoint.path.filename() != "last.ckpt" && !matches_pattern(checkpoint.path, "last-v[0-9]*.ckpt"))
      return std::nullopt;
    const Json pushes =
        session_.client
            .get_json("/v1/status", {{"stream", options_.stream}, {"direction", "push"}, {"limit", "1"}})
            .at("transfers");
    if (pushes.empty()) return std::nullopt;
    const Json& push = pushes.front();
    const bool is_live =
        (push["state"] == "queued" || push["state"] == "active" || push["state"] == "visible") &&
        !push.value("is_deleted", false);
    if (!is_live || push["name"] == checkpoint.name || push["size_bytes"] != size_bytes.value_or(0) ||
        push["sha256"] != compute_upload_sha256(open_upload(checkpoint.path)))
      return std::nullopt;
    return push["name"].get<std::string>();
  }

  // Returns false if the node refuses it.
  bool push_checkpoint(const Checkpoint& checkpoint) {
    // The upload fails on any change after this listing, so the check for earlier changes must follow it.
    Upload upload = open_upload(checkpoint.path, checkpoint.inspection.member_names);
    std::optional<FileTime> write_time;
    if (is_whole_directory(checkpoint)) write_time = read_checkpoint_tree(checkpoint.path).write_time;
    if (const std::string defect = scan_.find_defect(checkpoint, result_.checkpoints); !defect.empty()) {
      report_skip(checkpoint, defect);
      state_.mark_skipped(checkpoint, defect);
      return true;
    }
    if (const std::optional<std::string> name = find_equal_push(checkpoint, upload.size_bytes)) {
      fmt::print(stderr, "obt: {} equals {}, which is already pushed\n", escape_text(checkpoint.name),
                 escape_text(*name));
      state_.mark_pushed(checkpoint, write_time);
      return true;
    }
    upload.name = checkpoint.name;
    Submission submission = options_.create_submission();
    submission.idempotency_key = checkpoint.idempotency_key;
    const Json transfer = push_upload(session_.client, upload, submission);
    session_.print_result(
        transfer, format_table({{transfer["id"], transfer["name"], transfer["state"], transfer["reason"]}}));
    if (transfer["state"] == "refused") return false;
    state_.mark_pushed(checkpoint, write_time);
    return true;
  }

  ClientSession& session_;
  const SubmissionOptions& options_;
  CheckpointScan scan_;
  WatchState state_;
  IdleReport idle_report_;
  ScanResult result_;  // Of the last scan.
  bool has_skipped_ = false;
};

ExitStatus watch_directory(ClientSession& session, const WatchOptions& options) {
  Watcher watcher(session, options);
  for (Duration delay = 0s;; std::this_thread::sleep_for(delay)) {
    const MonotonicTime scan_start = std::chrono::steady_clock::now();
    const std::optional<Checkpoint> checkpoint = watcher.find_next();
    if (!checkpoint) {
      if (options.should_exit_when_idle && !options.framework.empty() && watcher.has_found_other_framework())
        return ExitStatus::kError;
      if (options.should_exit_when_idle)
        return watcher.has_skipped() ? ExitStatus::kAbandonedOrFailed : ExitStatus::kSuccess;
      delay =
          std::max(kScanInterval, kPauseToScanTimeRatio * (std::chrono::steady_clock::now() - scan_start));
    } else if (const auto error = watcher.try_push(*checkpoint)) {
      if (options.should_exit_when_idle)
        return error == ErrorCode::kStorageExhausted ? ExitStatus::kRefused : ExitStatus::kError;
      delay =
          error == ErrorCode::kUnavailable ? 1s : std::clamp<Duration>(2 * delay, 1s, kMaximumRetryInterval);
    } else {
      delay = 0s;
    }
  }
}

ExitStatus run_watch(ClientSession& session, const WatchOptions& options) {
  validate_stream_name(options.common.stream);
  select_completion_rule(options);  // A usage error must not wait for the directory.
  if (session.node.role != Role::kOrbital)
    throw UsageError(fmt::format("--node: {} is not an orbital node", session.node.name));
  const auto should_wait = [&] {
    return !options.should_exit_when_idle && !std::filesystem::exists(options.directory);
  };
  while (true) {
    if (should_wait()) fmt::print(stderr, "obt: waiting for {} to be created\n", options.directory.string());
    while (should_wait()) std::this_thread::sleep_for(kScanInterval);
    if (!std::filesystem::is_directory(options.directory))
      throw Error(ErrorCode::kNotFound, "{} is not a directory", options.directory.string());
    try {
      return watch_directory(session, options);
    } catch (const std::runtime_error&) {
      if (!should_wait()) throw;
    }
  }
}

}  // namespace

void register_watch_command(Command root) {
  Command command = root.add_subcommand("watch", "Push each finished checkpoint in a directory once");
  WatchOptions& options = set_client_action(command, run_watch);
  command.add_option("directory", &options.directory, "Where the training job writes its checkpoints")
      .set_required();
  command.add_option("--framework", &options.framework, "What writes the checkpoints; implies --recursive")
      .set_choices(list_framework_names());
  command.add_option("--marker", &options.marker, "The file that is written last in a checkpoint directory")
      .set_value_name("NAME");
  command
      .add_option("--pattern", &options.pattern,
                  "The names of checkpoints that are single files, such as '*.pt'")
      .set_value_name("GLOB");
  command.add_flag("--recursive", &options.is_recursive, "Also search nested run directories");
  options.common.add_options(command);
  options.common.add_push_options(command);
  command
      .add_option("--state", &options.state_path,
                  "Records what was pushed or skipped (default: DIRECTORY/.obt-watch-STREAM)")
      .set_value_name("FILE");
  command.add_flag("--once", &options.should_exit_when_idle, "Push what is finished now, then exit");
  command.set_footer(
      "Pushes in the order of completion. A checkpoint that is refused or unreadable is retried, and\n"
      "later ones wait for it.\n"
      "Example: obt watch /train/output --stream checkpoints --framework huggingface --node sat-01");
}

}  // namespace obt
