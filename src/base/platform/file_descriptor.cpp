#include "base/platform/file_descriptor.h"

#include <fcntl.h>
#include <sys/file.h>

namespace obt {

FileDescriptor acquire_lock_file(const Path& path) {
  const std::string operation = "lock " + path.string();
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), operation);
  const int result = flock(file.get(), LOCK_EX | LOCK_NB);
  if (result != 0 && errno == EWOULDBLOCK) {
    throw Error(ErrorCode::kUnavailable, "directory {} is in use by another process",
                path.parent_path().string());
  }
  check_system_call(result, operation);
  return file;
}

}  // namespace obt
