// An LD_PRELOAD library that makes file operations fail, without changing any stored byte. Each line of the
// file that OBT_TEST_FAULT_RULES names is "OPERATION ERRNO GLOB". With ERRNO 0, a call blocks while its rule
// exists. Each injected fault appends a byte to the file of that name with the suffix ".count".
#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <unistd.h>

#include <cerrno>
#include <cstdarg>
#include <filesystem>
#include <fstream>

namespace {

// Returns the rule's errno, or -1 without a rule. The streams do not call the functions below.
int find_rule(const char* rules_path, std::string_view operation, int descriptor, const char* name) {
  std::ifstream rules(rules_path);
  std::string rule_operation;
  std::string glob;
  for (int error_number = 0; rules >> rule_operation >> error_number >> glob;) {
    if (rule_operation != operation) continue;
    std::error_code error;
    std::filesystem::path path = std::filesystem::read_symlink(
        descriptor == AT_FDCWD ? "/proc/self/cwd" : "/proc/self/fd/" + std::to_string(descriptor), error);
    if (name != nullptr) path /= name;
    if (fnmatch(glob.c_str(), path.c_str(), 0) == 0) return error_number;
  }
  return -1;
}

bool inject_fault(std::string_view operation, int descriptor, const char* name = nullptr) {
  const char* rules_path = std::getenv("OBT_TEST_FAULT_RULES");
  if (rules_path == nullptr) return false;
  int error_number = find_rule(rules_path, operation, descriptor, name);
  if (error_number >= 0) std::ofstream(std::string(rules_path) + ".count", std::ios::app) << 'x';
  for (; error_number == 0; error_number = find_rule(rules_path, operation, descriptor, name)) usleep(50'000);
  if (error_number < 0) return false;
  errno = error_number;
  return true;
}

template <typename Function>
Function* find_next(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

int open_unless_failing(int directory, const char* name, int flags, va_list arguments) {
  static const auto next_openat = find_next<decltype(openat)>("openat");
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  return inject_fault("open", directory, name) ? -1 : next_openat(directory, name, flags, mode);
}

}  // namespace

extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  static const auto next_pread = find_next<decltype(pread)>("pread");
  return inject_fault("read", descriptor) ? -1 : next_pread(descriptor, buffer, size, offset);
}

extern "C" ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {  // For SQLite.
  return pread(descriptor, buffer, size, offset);
}

extern "C" int openat(int directory, const char* name, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_unless_failing(directory, name, flags, arguments);
  va_end(arguments);
  return result;
}

extern "C" int open64(const char* name, int flags, ...) {  // For SQLite.
  va_list arguments;
  va_start(arguments, flags);
  const int result = open_unless_failing(AT_FDCWD, name, flags, arguments);
  va_end(arguments);
  return result;
}

extern "C" int renameat2(int from_directory, const char* from, int to_directory, const char* to,
                         unsigned flags) noexcept {
  static const auto next_renameat2 = find_next<decltype(renameat2)>("renameat2");
  return inject_fault("rename", to_directory, to)
             ? -1
             : next_renameat2(from_directory, from, to_directory, to, flags);
}
