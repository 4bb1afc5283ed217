#include "node/data_permissions.h"

namespace obt {

void restrict_data_directory(const NodeConfig& node) {
  namespace fs = std::filesystem;
  constexpr fs::perms kSharedWrite = fs::perms::group_write | fs::perms::others_write;
  const auto remove_permissions = [](const Path& path, fs::perms permissions) {
    std::error_code ignored_error;  // A mount point or its lost+found may belong to root.
    fs::permissions(path, permissions, fs::perm_options::remove, ignored_error);
  };
  const Path inbox = node.data_directory / "inbox";
  const Path staging = node.data_directory / "staging";
  if (node.role == Role::kOrbital) {
    fs::create_directory(inbox);
    // Staged directories inherit its group write permission, which takes effect once they move to the inbox.
    fs::create_directory(staging);
    remove_permissions(staging, fs::perms::group_exec | fs::perms::others_exec);
  }
  if ((fs::status(node.data_directory).permissions() & kSharedWrite) == fs::perms::none) return;
  for (fs::recursive_directory_iterator entry(node.data_directory,
                                              fs::directory_options::skip_permission_denied);
       entry != end(entry); ++entry) {
    if (entry->path() == inbox || entry->path() == staging) {
      entry.disable_recursion_pending();
    } else {
      remove_permissions(*entry, kSharedWrite);
    }
  }
  remove_permissions(node.data_directory, kSharedWrite);  // Last, so that an interrupted walk is repeated.
}

}  // namespace obt
