#include "programs/lab/runner/run_directory.h"

#include <fcntl.h>

namespace obt {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFileName = ".obt-lab";
constexpr std::array kEntryNames = {
    "archive",      "cluster.toml", "crosslink_plan.csv", "data",        "keys", "logs",
    "lost_inboxes", "plan.csv",     "report.html",        "report.json", "run"};

// Shell commands, in which $1 is the directory.
std::string get_cleanup_commands(Retention retention) {
  if (retention == Retention::kEverything) return "";
  if (retention == Retention::kNothing) return R"(rm -rf "$1")";
  return R"(find "$1/data" "$1/keys" -mindepth 2 -maxdepth 2 ! -name inbox -print0 | xargs -0 -n 8 -P 16 rm -rf
            rm -rf "$1/keys" "$1/run"
            find "$1/archive" -mindepth 1 -maxdepth 1 ! -name objects -exec rm -rf {} +)";
}

void check_no_foreign_entries(const Path& directory) {
  if (fs::exists(directory / kLockFileName)) return;
  for (const char* name : kEntryNames) {
    if (!fs::exists(directory / name)) continue;
    throw Error(ErrorCode::kAlreadyExists,
                "the run would overwrite {}, which no lab run wrote: use another --output",
                (directory / name).string());
  }
}

}  // namespace

RunDirectory::RunDirectory(const Path& path, Retention retention) {
  fs::create_directories(path);
  path_ = fs::canonical(path);
  check_no_foreign_entries(path_);
  const FileDescriptor lock = acquire_lock_file(path_ / kLockFileName);
  for (const char* name : kEntryNames) fs::remove_all(path_ / name);
  for (const char* name : {"archive", "data", "logs", "run"}) fs::create_directory(path_ / name);

  std::array<int, 2> pipe_ends{};
  check_system_call(pipe2(pipe_ends.data(), O_CLOEXEC), "create a pipe");
  const FileDescriptor read_end(pipe_ends[0], "create a pipe");
  lifetime_pipe_.emplace(pipe_ends[1], "create a pipe");
  // The process inherits the lock as its output, and so holds it until the data is deleted.
  cleanup_process_.emplace(ProcessOptions{
      .arguments = {"/bin/sh", "-c", "read -r line\n" + get_cleanup_commands(retention), "cleanup", path_},
      .input_descriptor = read_end.get(),
      .output_descriptor = lock.get(),
      .is_killed_with_parent = false});
}

}  // namespace obt
