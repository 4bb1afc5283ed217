#include "base/platform/resolved_path.h"

#include <sys/stat.h>

#include <algorithm>

namespace obt {
namespace {

ErrorCode classify_errno(int error_number) {
  switch (error_number) {
    case ENOENT:
      return ErrorCode::kNotFound;
    case EEXIST:
    case ENOTEMPTY:
      return ErrorCode::kAlreadyExists;
    case ENOSPC:
    case EDQUOT:
      return ErrorCode::kStorageExhausted;
    default:
      return ErrorCode::kIo;
  }
}

bool is_owned_by_other_user(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 && status.st_uid != geteuid();
}

}  // namespace

void throw_errno(const char* operation, const Path& path, int error_number) {
  throw Error(classify_errno(error_number), "cannot {} {}: {}", operation, path.string(),
              std::generic_category().message(error_number));
}

ResolvedPath::ResolvedPath(const Path& path, std::span<const Path> untrusted_directories) : name_(path) {
  const auto root = std::ranges::find_if(untrusted_directories, [&](const Path& directory) {
    return name_.starts_with(directory.native()) && name_[directory.native().size()] == '/';
  });
  if (root == untrusted_directories.end()) return;
  std::vector<std::string> names;
  for (const Path& name : Path(name_.substr(root->native().size())).relative_path()) {
    if (name == "..") throw Error(ErrorCode::kInvalidArgument, "{} contains \"..\"", path.string());
    if (!name.empty() && name != ".") names.push_back(name);
  }
  if (names.empty()) return;
  is_untrusted_ = true;
  name_ = std::move(names.back());
  names.pop_back();
  if (!enter_directory(root->c_str(), /*flags=*/0)) return;
  for (const std::string& name : names) {
    if (!enter_directory(name.c_str(), O_NOFOLLOW)) return;
    // Another user's private directory holds nothing that this process has put there.
    if (is_owned_by_other_user(get_directory()) && faccessat(get_directory(), ".", X_OK, 0) != 0) {
      error_number_ = ENOENT;
      return;
    }
  }
}

bool ResolvedPath::enter_directory(const char* name, int flags) {
  const int descriptor = openat(get_directory(), name, O_PATH | O_DIRECTORY | O_CLOEXEC | flags);
  if (descriptor < 0) {
    error_number_ = errno == ENOTDIR ? ENOENT : errno;
    return false;
  }
  directory_.emplace(descriptor, "open a directory");
  return true;
}

}  // namespace obt
