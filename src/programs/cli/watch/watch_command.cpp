// obt watch.
#include <csignal>
#include <thread>

#include "base/platform/posix_file_system.h"
#include "programs/cli/commands.h"
#include "programs/cli/outbox/drainer.h"
#include "programs/cli/watch/watcher.h"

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
  bool is_outbox = false;
  bool runs_until_eof = false;
  std::string timeout;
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

ExitStatus push_once(Watcher& watcher, const WatchOptions& options) {
  // The wait covers one save that has just ended, and not a job that keeps writing.
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kFileSettleTime + 2 * kScanInterval;
  for (;; std::this_thread::sleep_for(kScanInterval)) {
    const bool is_last = std::chrono::steady_clock::now() > deadline;
    const ScanOutcome outcome = watcher.push_ready_checkpoints();
    if (outcome.is_settling && !outcome.error && !is_last) continue;
    watcher.print_wait_reasons();
    if (outcome.error)
      return outcome.error == ErrorCode::kStorageExhausted ? ExitStatus::kRefused : ExitStatus::kError;
    if (!options.framework.empty() && watcher.has_found_other_framework()) return ExitStatus::kError;
    // save_pretrained() writes no marker, so such a model may be whole. A user's marker or pattern excludes
    // it.
    const bool has_omitted_model = !options.framework.empty() && watcher.has_unmatched_model();
    return watcher.has_skipped() || has_omitted_model || outcome.has_left_out || outcome.is_settling
               ? ExitStatus::kAbandonedOrFailed
               : ExitStatus::kSuccess;
  }
}

// Returns the pause before the next scan.
Duration push_continuously(Watcher& watcher, Duration previous_delay) {
  const ScanOutcome outcome = watcher.push_ready_checkpoints();
  watcher.print_wait_reasons();
  if (!outcome.error) return std::max(kScanInterval, kPauseToScanTimeRatio * outcome.scan_time);
  return outcome.error == ErrorCode::kUnavailable
             ? 1s
             : std::clamp<Duration>(2 * previous_delay, 1s, kMaximumRetryInterval);
}

void wait_for_directory(const WatchOptions& options) {
  using enum std::filesystem::file_type;
  for (bool is_first = true;; is_first = false) {
    const std::filesystem::file_type type = std::filesystem::status(options.directory).type();
    if (type == directory) return;
    if (type != not_found || options.should_exit_when_idle)
      throw Error(ErrorCode::kNotFound, "{} is not a directory", options.directory.string());
    if (is_first) fmt::print(stderr, "obt: waiting for {} to be created\n", options.directory.string());
    std::this_thread::sleep_for(kScanInterval);
  }
}

// A launcher may delete and create the directory at any moment, and the state file with it.
WatchState open_state(const WatchOptions& options) {
  const Path path = std::filesystem::absolute(
      options.state_path.empty() ? options.directory / (".obt-watch-" + options.common.stream)
                                 : options.state_path);
  for (;; std::this_thread::sleep_for(kScanInterval)) {
    wait_for_directory(options);
    try {
      return {path, options.common.stream,
              fmt::format("{}//{}//{}//{}", to_lower_case(options.framework), options.marker.string(),
                          options.pattern, options.is_recursive)};
    } catch (const Error& error) {
      if (error.get_code() != ErrorCode::kNotFound || !options.state_path.empty() ||
          options.should_exit_when_idle)
        throw;
    }
  }
}

ExitStatus run_watch(ClientSession& session, const WatchOptions& options) {
  std::signal(SIGPIPE, SIG_IGN);
  validate_stream_name(options.common.stream);
  if (options.is_outbox) {
    PosixFileSystem file_system;
    Outbox outbox(file_system, options.directory, Outbox::Mode::kCreateIfMissing);
    Drainer drainer(session, options.common, outbox);
    const Duration timeout =
        options.timeout.empty() ? 0s : parse_option("--timeout", options.timeout, parse_duration);
    if (!options.should_exit_when_idle)
      drainer.drain_until([&] { return options.runs_until_eof && is_standard_input_closed(); });
    return drainer.finish_draining(timeout);
  }
  // A usage error must not wait for the directory.
  const CheckpointScan scan{options.directory, select_completion_rule(options),
                            options.is_recursive || !options.framework.empty()};
  options.common.create_submission();
  if (session.node.role != Role::kOrbital)
    throw UsageError(fmt::format("--node: {} is not an orbital node", session.node.name));
  Watcher watcher(session, options.common, scan, open_state(options),
                  options.should_exit_when_idle ? 0s : kIdleReportDelay, !options.should_exit_when_idle);
  if (options.should_exit_when_idle) return push_once(watcher, options);
  std::string last_error;
  for (Duration delay = 0s;; std::this_thread::sleep_for(delay)) {
    wait_for_directory(options);
    try {
      delay = push_continuously(watcher, delay);
      last_error.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        fmt::print(stderr, "obt: {}\n", error.what());
      delay = kScanInterval;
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
  command.add_flag("--outbox", &options.is_outbox, "The directory is an outbox of `obt commit`");
  command.add_flag("--until-eof", &options.runs_until_eof, "Run until standard input ends, then as --once");
  command.add_option("--timeout", &options.timeout, "Before the exit, retry a failed push for this long")
      .set_value_name("DURATION");
  command.set_footer(
      "Pushes in the order of completion. A checkpoint that is refused or unreadable is retried, and\n"
      "later ones wait for it. One that is older than the last push goes to the stream STREAM.late.\n"
      "Example: obt watch /train/output --stream checkpoints --framework huggingface --node sat-01");
}

}  // namespace obt
