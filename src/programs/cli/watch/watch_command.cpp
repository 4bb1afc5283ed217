// obt watch.
#include <csignal>
#include <thread>

#include "base/platform/posix_file_system.h"
#include "programs/cli/commands.h"
#include "programs/cli/outbox/drainer.h"
#include "programs/cli/watch/watcher.h"

namespace obt {
namespace {

constexpr Duration kScanInterval = 100ms;
constexpr int kPauseToScanTimeRatio = 20;  // Limits the CPU share of scans in a large tree.

struct WatchOptions {
  WatcherSettings settings;
  Path marker;
  std::string framework;
  std::string pattern;
  std::string limit;
  std::string timeout = "0";
  bool is_outbox = false;
  bool runs_once = false;
  bool runs_until_eof = false;

  bool should_finish() const { return runs_once || (runs_until_eof && is_standard_input_closed()); }
};

Layout select_layout(const WatchOptions& options) {
  if (!options.framework.empty()) return get_framework_layouts().at(to_lower_case(options.framework));
  if (options.pattern.find('/') != std::string::npos)
    throw UsageError("--pattern matches file names, so it must not contain '/'; use --recursive");
  if (!options.pattern.empty()) return create_pattern_layout(options.pattern);
  const Path marker = options.marker.lexically_normal();
  if (marker.parent_path() == ".." && marker.filename() != "..")
    return create_tracker_layout(marker.filename());
  if (marker.is_absolute() || *marker.begin() == ".." || marker == ".")
    throw UsageError("--marker must be inside each checkpoint, or ../NAME for a file that names the newest");
  return create_marker_layout(marker);
}

// The drainer has its own thread, so that a long push cannot expose a checkpoint to the job's rotation.
void watch_continuously(const WatchOptions& options, Watcher& watcher, Drainer& drainer) {
  const std::jthread drain_thread(
      [&](const std::stop_token& token) { drainer.drain_until([&] { return token.stop_requested(); }); });
  for (std::string last_error; !options.should_finish();) {
    MonotonicTime start_time = std::chrono::steady_clock::now();
    try {
      // A launcher may delete and create the directory at any moment.
      if (is_directory(options.settings.directory)) start_time += watcher.commit_checkpoints().commit_time;
      last_error.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(last_error, error.what()) != error.what())
        fmt::print(stderr, "obt: {}\n", error.what());
    }
    const Duration scan_time = std::chrono::steady_clock::now() - start_time;
    std::this_thread::sleep_for(std::clamp<Duration>(kPauseToScanTimeRatio * scan_time, kScanInterval, 30s));
  }
}

ExitStatus watch_job_directory(ClientSession& session, const WatchOptions& options, Duration timeout) {
  WatcherSettings settings = options.settings;
  settings.layout = select_layout(options);
  settings.is_recursive = settings.is_recursive || !options.framework.empty();
  if (!options.limit.empty()) settings.limit_bytes = parse_option("--limit", options.limit, parse_byte_size);
  if (settings.state_path.empty())
    settings.state_path = settings.directory / (".obt-watch-" + settings.submission.stream);
  if (!exists(settings.directory) && !options.runs_once)
    fmt::print(stderr, "obt: waiting for {} to be created\n", settings.directory.string());
  while (!exists(settings.directory) && !options.should_finish()) std::this_thread::sleep_for(kScanInterval);
  if (!is_directory(settings.directory))
    throw Error(ErrorCode::kNotFound, "{} is not a directory", settings.directory.string());
  PosixFileSystem file_system;
  CheckpointOutbox outbox(file_system, settings.state_path.string() + ".outbox",
                          CheckpointOutbox::Mode::kCreateIfMissing);
  Drainer drainer(session, settings.submission, outbox);
  Watcher watcher(session, settings, outbox, drainer);
  if (!options.runs_once) {
    settings.unfinished_report_delay = 5s;
    watch_continuously(options, watcher, drainer);
    settings.unfinished_report_delay = 0s;
  }
  while (true) {
    const ScanOutcome outcome = watcher.commit_checkpoints();
    if (const ExitStatus status = drainer.finish_draining(timeout); status != ExitStatus::kSuccess)
      return status;
    if (outcome.is_outbox_full) continue;
    if (outcome.has_failed) return ExitStatus::kError;
    return outcome.has_omitted ? ExitStatus::kAbandonedOrFailed : ExitStatus::kSuccess;
  }
}

ExitStatus run_watch(ClientSession& session, const WatchOptions& options) {
  const WatcherSettings& settings = options.settings;
  const int rule_count = !options.marker.empty() + !options.framework.empty() + !options.pattern.empty();
  if (options.is_outbox + rule_count != 1)
    throw UsageError("exactly one of --outbox, --framework, --marker and --pattern is required");
  if (session.node.role != Role::kOrbital)
    throw UsageError(fmt::format("--node: {} is not an orbital node", session.node.name));
  validate_stream_name(settings.submission.stream);
  settings.submission.create_submission();  // Validates the options.
  const Duration timeout = parse_option("--timeout", options.timeout, parse_duration);
  std::signal(SIGPIPE, SIG_IGN);
  if (!options.is_outbox) return watch_job_directory(session, options, timeout);
  if (!options.limit.empty()) throw UsageError("--limit of an outbox is an option of `obt commit`");
  return drain_outbox(
      session, settings.submission, settings.directory, [&] { return options.should_finish(); }, timeout);
}

}  // namespace

void register_watch_command(Command root) {
  Command command = root.add_subcommand("watch", "Push an outbox's entries, or a job's checkpoints");
  WatchOptions& options = set_client_action(command, run_watch);
  WatcherSettings& settings = options.settings;
  std::vector<std::string> framework_names;
  for (const auto& [name, layout] : get_framework_layouts()) framework_names.push_back(name);
  command.add_option("directory", &settings.directory, "An outbox, or where the job writes its checkpoints")
      .set_required();
  command.add_flag("--outbox", &options.is_outbox, "The directory is an outbox of `obt commit`");
  command.add_option("--framework", &options.framework, "What writes the checkpoints; implies --recursive")
      .set_choices(framework_names);
  command.add_option("--marker", &options.marker, "The file that is written last in a checkpoint directory")
      .set_value_name("NAME");
  command.add_option("--pattern", &options.pattern, "Checkpoints that are single files, such as '*.pt'")
      .set_value_name("GLOB");
  command.add_flag("--recursive", &settings.is_recursive, "Also search nested run directories");
  settings.submission.add_options(command);
  settings.submission.add_push_options(command);
  command.add_option("--state", &settings.state_path, "Default: DIRECTORY/.obt-watch-STREAM")
      .set_value_name("FILE");
  command.add_option("--limit", &options.limit, "Of the outbox, FILE.outbox").set_value_name("SIZE");
  command.add_flag("--once", &options.runs_once, "Push what is finished now, then exit");
  command.add_flag("--until-eof", &options.runs_until_eof, "Act as --once when standard input ends");
  command.add_option("--timeout", &options.timeout, "Before the exit, retry a failed push for this long")
      .set_value_name("DURATION");
  command.set_footer(
      "Without --outbox, it pushes what is provably whole and has a new, higher step, and names the rest.\n"
      "Example: obt watch /train/output --stream checkpoints --framework huggingface --node sat-01");
}

}  // namespace obt
