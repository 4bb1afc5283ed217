#include "programs/cli/booking_hook.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "base/config/text_file.h"
#include "base/platform/file_descriptor.h"
#include "programs/lab/runner/child_process.h"

namespace obt {
namespace {

constexpr Duration kHookPollInterval = 20ms;

class HookDirectory {
 public:
  HookDirectory() : path_((std::filesystem::temp_directory_path() / "obt-hook-XXXXXX").string()) {
    check_system_call(mkdtemp(path_.data()) == nullptr ? -1 : 0, "create a temporary directory");
  }
  HookDirectory(const HookDirectory&) = delete;
  ~HookDirectory() {
    std::error_code error;
    std::filesystem::remove_all(path_, error);
  }

  std::string write_file(const std::string& name, std::string_view text) const {
    std::string path = path_ + "/" + name;
    if (!(std::ofstream(path) << text << std::flush))
      throw Error(ErrorCode::kIo, "cannot write {}: {}", path, std::strerror(errno));
    return path;
  }

 private:
  std::string path_;
};

}  // namespace

void validate_booking_hook(const Path& program) {
  if (access(program.c_str(), X_OK) != 0 || !std::filesystem::is_regular_file(program))
    throw Error(ErrorCode::kInvalidArgument, "--hook: {} is not an executable file", program.string());
}

std::string run_booking_hook(const Path& program, std::string_view changes_table, MonotonicTime deadline) {
  const HookDirectory directory;
  const std::string changes_path = directory.write_file("changes.csv", changes_table);
  const std::string rejected_path =
      directory.write_file("rejected.csv", changes_table.substr(0, changes_table.find('\n') + 1));
  const FileDescriptor input(open(changes_path.c_str(), O_RDONLY | O_CLOEXEC), "open the hook's input");
  ChildProcess process(
      {.arguments = {std::filesystem::absolute(program).string(), changes_path, rejected_path},
       .input_descriptor = input.get()});
  for (; !process.has_exited(); std::this_thread::sleep_for(kHookPollInterval)) {
    if (MonotonicTime::clock::now() < deadline) continue;
    kill(-process.get_id(), SIGKILL);  // Its process group.
    throw Error(ErrorCode::kUnavailable, "the hook {} did not end within --lead-time", program.string());
  }
  if (const int status = process.wait_for_exit(); status != 0)
    throw Error(ErrorCode::kUnavailable, "the hook {} ended with {}", program.string(),
                describe_wait_status(status));
  return read_text_file(rejected_path);
}

}  // namespace obt
