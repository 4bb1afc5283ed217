// obt watch.
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <set>
#include <thread>

#include "cli/commands.h"
#include "cli/submission_options.h"
#include "cli/text_format.h"
#include "config/text_file.h"
#include "core/file_operations.h"
#include "manifest/hash_chain.h"
#include "platform/posix_file_system.h"

namespace obt {
namespace {

constexpr std::string_view kStateHeader = "obt-watch-state 1";
constexpr Duration kScanInterval = 250ms;
constexpr Duration kMaximumRetryInterval = 30s;

struct WatchOptions {
  SubmissionOptions common;
  Path directory;
  Path marker;
  Path state_path;
  bool should_exit_when_idle = false;
};

struct Checkpoint {
  std::filesystem::file_time_type completion_time;
  bool is_symbolic_link;  // Such as `latest`. Its target sorts first, and so gives the name.
  Path path;
  std::string idempotency_key;  // From the name, which a copy of the watched directory retains.
  std::string inode_key;        // From the inode, which a rename retains.

  auto operator<=>(const Checkpoint&) const = default;
};

// Returns nullopt unless `entry` is a directory with the marker.
std::optional<Checkpoint> read_checkpoint(const WatchOptions& options,
                                          const std::filesystem::directory_entry& entry) {
  std::error_code error;
  const auto time = std::filesystem::last_write_time(entry.path() / options.marker, error);
  struct statx status {};
  if (error || statx(AT_FDCWD, entry.path().c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
    return std::nullopt;
  const auto create_key = [&](const std::string& identity) {
    const std::string text =
        fmt::format("{}/{}/{}", options.common.stream, identity, time.time_since_epoch().count());
    return "watch-" + format_hex(compute_sha256(as_bytes(text)));
  };
  const std::string name = entry.path().filename();
  // Inode numbers are reused, so one identifies a directory only together with its birth time.
  const std::string inode =
      (status.stx_mask & STATX_BTIME) == 0
          ? name
          : fmt::format("{}/{}/{}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return Checkpoint{time, entry.is_symlink(error), entry.path(), create_key(name), create_key(inode)};
}

// The finished checkpoints that are not pushed yet. The state file lists the keys of those that
// are. If the watcher crashes between a push and its record, the node recognizes the key.
class CheckpointQueue {
 public:
  explicit CheckpointQueue(const WatchOptions& options)
      : options_(options),
        state_path_(std::filesystem::absolute(
            options.state_path.empty() ? options.directory / (".obt-watch-" + options.common.stream)
                                       : options.state_path)) {
    if (file_system_.get_status(state_path_)) load_state();
    try {
      save_state();
    } catch (const Error& error) {
      throw Error(error.get_code(), "{}; name a writable state file with --state", error.what());
    }
  }

  std::optional<Checkpoint> find_next() const {
    // One scan can miss a checkpoint that finishes during it and yet see a later one. The second cannot.
    return find_earliest() ? find_earliest() : std::nullopt;
  }

  void mark_pushed(const Checkpoint& checkpoint) {
    pushed_keys_.insert({checkpoint.idempotency_key, checkpoint.inode_key});
    save_state();
  }

 private:
  void load_state() {
    read_text_lines(state_path_, [&](std::string_view line, std::size_t line_number) {
      if (line_number == 1 && line != kStateHeader)
        throw Error(ErrorCode::kMalformedData, "expected '{}'", kStateHeader);
      if (line_number > 1 && !line.empty()) pushed_keys_.emplace(line);
    });
  }

  void save_state() {
    replace_file_durably(file_system_, state_path_,
                         as_bytes(fmt::format("{}\n{}\n", kStateHeader, fmt::join(pushed_keys_, "\n"))));
  }

  std::optional<Checkpoint> find_earliest() const {
    std::optional<Checkpoint> earliest;
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory)) {
      const std::optional<Checkpoint> checkpoint = read_checkpoint(options_, entry);
      if (!checkpoint || pushed_keys_.contains(checkpoint->idempotency_key) ||
          pushed_keys_.contains(checkpoint->inode_key))
        continue;
      if (!earliest || *checkpoint < *earliest) earliest = checkpoint;
    }
    return earliest;
  }

  const WatchOptions& options_;
  PosixFileSystem file_system_;
  Path state_path_;
  std::set<std::string> pushed_keys_;
};

// Returns the error that prevented the push, after printing it. A refusal is kStorageExhausted.
std::optional<ErrorCode> push_checkpoint(ClientSession& session, const WatchOptions& options,
                                         const Checkpoint& checkpoint) {
  Submission submission = options.common.create_submission();
  submission.idempotency_key = checkpoint.idempotency_key;
  try {
    const Json transfer = push_path(session.client, checkpoint.path, submission);
    session.print_result(
        transfer, format_table({{transfer["id"], transfer["name"], transfer["state"], transfer["reason"]}}));
    return transfer["state"] == "refused" ? std::optional(ErrorCode::kStorageExhausted) : std::nullopt;
  } catch (const Error& error) {
    fmt::print(stderr, "obt: {}: {}\n", checkpoint.path.string(), error.what());
    if (error.get_code() == ErrorCode::kAlreadyExists) return std::nullopt;  // Pushed, then modified.
    return error.get_code();
  }
}

ExitStatus run_watch(ClientSession& session, const WatchOptions& options) {
  validate_stream_name(options.common.stream);
  if (session.node.role != Role::kOrbital)
    throw UsageError(fmt::format("--node: {} is not an orbital node", session.node.name));
  if (options.marker.empty() || options.marker.is_absolute())
    throw UsageError("--marker must be a path inside each checkpoint");
  if (!std::filesystem::is_directory(options.directory))
    throw Error(ErrorCode::kNotFound, "{} is not a directory", options.directory.string());
  CheckpointQueue queue(options);
  for (Duration delay = 0s;; std::this_thread::sleep_for(delay)) {
    const std::optional<Checkpoint> checkpoint = queue.find_next();
    if (!checkpoint) {
      if (options.should_exit_when_idle) return ExitStatus::kSuccess;
      delay = kScanInterval;
    } else if (const auto error = push_checkpoint(session, options, *checkpoint)) {
      if (options.should_exit_when_idle)
        return error == ErrorCode::kStorageExhausted ? ExitStatus::kRefused : ExitStatus::kError;
      delay =
          error == ErrorCode::kUnavailable ? 1s : std::clamp<Duration>(2 * delay, 1s, kMaximumRetryInterval);
    } else {
      queue.mark_pushed(*checkpoint);
      delay = 0s;
    }
  }
}

}  // namespace

void register_watch_command(Command root) {
  Command command = root.add_subcommand("watch", "Push each finished checkpoint in a directory once");
  WatchOptions& options = set_client_action(command, run_watch);
  command.add_option("directory", &options.directory, "Holds one subdirectory for each checkpoint")
      .set_required();
  command.add_option("--marker", &options.marker, "The file that is written last in a checkpoint")
      .set_value_name("NAME")
      .set_required();
  options.common.add_options(command);
  command
      .add_option("--state", &options.state_path,
                  "Records what was pushed (default: DIRECTORY/.obt-watch-STREAM)")
      .set_value_name("FILE");
  command.add_flag("--once", &options.should_exit_when_idle, "Push what is finished now, then exit");
  command.set_footer(
      "Pushes in the order of the markers' modification times. A checkpoint that is refused or unreadable "
      "is\n"
      "retried, and later ones wait for it.\n"
      "Example: obt watch /train/output --stream checkpoints --marker DONE --node sat-01");
}

}  // namespace obt
