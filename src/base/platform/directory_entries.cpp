#include "base/platform/directory_entries.h"

#include <dirent.h>
#include <fcntl.h>

#include "base/platform/file_descriptor.h"

namespace obt {
namespace {

// Bounds the stack and the open descriptors. No path within PATH_MAX is deeper.
constexpr int kMaximumRemovalDepth = 2048;

int remove_tree_at_depth(int parent, const char* name, int depth) {
  if (unlinkat(parent, name, 0) == 0 || errno == ENOENT || errno == ENOTDIR) return 0;
  const int unlink_error = errno;
  if (depth == kMaximumRemovalDepth) return ENAMETOOLONG;
  const int descriptor = openat(parent, name, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  if (descriptor < 0) return errno == ENOENT ? 0 : errno == ENOTDIR ? unlink_error : errno;
  const FileDescriptor directory(descriptor, "open a directory");
  std::vector<std::string> names;
  int first_error = read_entry_names(directory.get(), ".", /*open_flags=*/0, names);
  for (const std::string& child : names) {
    const int error_number = remove_tree_at_depth(directory.get(), child.c_str(), depth + 1);
    if (first_error == 0) first_error = error_number;
  }
  if (unlinkat(parent, name, AT_REMOVEDIR) == 0 || errno == ENOENT) return 0;
  return first_error != 0 ? first_error : errno;
}

}  // namespace

int read_entry_names(int parent, const char* name, int open_flags, std::vector<std::string>& names) {
  const int descriptor = openat(parent, name, O_RDONLY | O_DIRECTORY | O_CLOEXEC | open_flags);
  if (descriptor < 0) return errno;
  const std::unique_ptr<DIR, int (*)(DIR*)> directory(fdopendir(descriptor), closedir);
  if (!directory) {
    close(descriptor);
    return ENOMEM;
  }
  while (true) {
    errno = 0;
    const dirent* entry = readdir(directory.get());
    if (entry == nullptr) return errno;
    const std::string_view entry_name = entry->d_name;
    if (entry_name != "." && entry_name != "..") names.emplace_back(entry_name);
  }
}

int remove_entry_tree(int parent, const char* name) { return remove_tree_at_depth(parent, name, 0); }

}  // namespace obt
