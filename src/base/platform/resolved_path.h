// A path in the form that the *at() system calls take. Below an untrusted directory, which other users may
// change at any time, it is resolved without following a symbolic link.
#pragma once

#include <fcntl.h>

#include "base/platform/file_descriptor.h"

namespace obt {

// Throws the Error that FileSystem specifies for `error_number`.
[[noreturn]] void throw_errno(const char* operation, const Path& path, int error_number = errno);

class ResolvedPath {
 public:
  // `path` is untrusted if its text starts with one of untrusted_directories and a separator. Links in that
  // prefix are followed. Throws kInvalidArgument if the rest contains "..".
  ResolvedPath(const Path& path, std::span<const Path> untrusted_directories);

  bool is_untrusted() const { return is_untrusted_; }
  // 0, or the errno of the ancestor that could not be opened. It is ENOENT if that ancestor is not a
  // directory, or is hidden by the permissions of another user's directory.
  int get_error_number() const { return error_number_; }
  int get_directory() const { return directory_ ? directory_->get() : AT_FDCWD; }
  const char* get_name() const { return name_.c_str(); }  // One component if the path is untrusted.

 private:
  bool enter_directory(const char* name, int flags);

  bool is_untrusted_ = false;
  int error_number_ = 0;
  std::optional<FileDescriptor> directory_;
  std::string name_;
};

}  // namespace obt
