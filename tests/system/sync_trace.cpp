// For LD_PRELOAD: appends each sync and rename, with its paths, to the file that OBT_TEST_SYNC_TRACE names.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace {

void append_event(const char* operation, int descriptor, const char* path = nullptr) {
  const char* trace_path = std::getenv("OBT_TEST_SYNC_TRACE");
  if (trace_path == nullptr) return;
  std::ofstream(trace_path, std::ios::app)
      << operation << ' '
      << (path ? path : std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor)).string())
      << '\n';
}

}  // namespace

extern "C" int fsync(int descriptor) {
  append_event("sync", descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

extern "C" int fdatasync(int descriptor) {
  append_event("sync", descriptor);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

extern "C" int renameat2(int from_directory, const char* from, int to_directory, const char* to,
                         unsigned flags) noexcept {
  append_event("rename", from_directory, from);
  return static_cast<int>(syscall(SYS_renameat2, from_directory, from, to_directory, to, flags));
}
