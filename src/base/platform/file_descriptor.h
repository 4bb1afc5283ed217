// Ownership of a POSIX file descriptor.
#pragma once

#include <unistd.h>

#include <cstring>
#include <utility>

#include "base/core/error.h"
#include "base/core/file_system.h"

namespace obt {

// Returns `result`, or throws kIo with the text of errno if it is negative.
template <typename Result>
Result check_system_call(Result result, std::string_view operation) {
  if (result < 0) throw Error(ErrorCode::kIo, "cannot {}: {}", operation, std::strerror(errno));
  return result;
}

class FileDescriptor {
 public:
  // `result` is the return value of the system call that performed `operation`.
  FileDescriptor(int result, std::string_view operation) : value_(check_system_call(result, operation)) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  ~FileDescriptor() {
    if (value_ >= 0) ::close(value_);
  }

  int get() const { return value_; }

 private:
  int value_;
};

// Creates the file if needed, and locks it until the result is closed. Throws kUnavailable if it is locked.
FileDescriptor acquire_lock_file(const Path& path);

}  // namespace obt
