#include "roles/node/data_permissions.h"

#include <sys/stat.h>

namespace obt {
namespace {

namespace fs = std::filesystem;

constexpr fs::perms kSharedWrite = fs::perms::group_write | fs::perms::others_write;
constexpr fs::perms kSharedAccess = fs::perms::group_all | fs::perms::others_all;

Path get_inbox_path(const NodeConfig& node) { return node.data_directory / "inbox"; }
Path get_staging_path(const NodeConfig& node) { return node.data_directory / "staging"; }

void remove_permissions(const Path& path, fs::perms permissions) {
  std::error_code ignored_error;  // A mount point or its lost+found may belong to root.
  // Even a chmod without an effect changes the directory's fingerprint.
  if ((fs::status(path, ignored_error).permissions() & permissions) == fs::perms::none) return;
  fs::permissions(path, permissions, fs::perm_options::remove, ignored_error);
}

// Releases up to 0.2 left the whole tree writable for the group.
void remove_shared_write(const NodeConfig& node) {
  if ((fs::status(node.data_directory).permissions() & kSharedWrite) == fs::perms::none) return;
  for (fs::recursive_directory_iterator entry(node.data_directory,
                                              fs::directory_options::skip_permission_denied);
       entry != end(entry); ++entry) {
    if (entry->path() == get_inbox_path(node) || entry->path() == get_staging_path(node)) {
      entry.disable_recursion_pending();
    } else if (!entry->is_symlink()) {
      remove_permissions(*entry, kSharedWrite);
    }
  }
  remove_permissions(node.data_directory, kSharedWrite);  // Last, so that an interrupted walk is repeated.
}

// Either path may lead through symbolic links.
bool contains_path(const Path& directory, const Path& path) {
  std::error_code ignored_error;  // The store need not exist.
  for (Path ancestor : {path.lexically_normal(), fs::weakly_canonical(path, ignored_error)}) {
    for (; ancestor.has_relative_path(); ancestor = ancestor.parent_path()) {
      if (fs::equivalent(directory, ancestor, ignored_error)) return true;
    }
  }
  return false;
}

}  // namespace

// A pulled file is a hard link to its payload, so the top level denies access instead of each file.
void restrict_data_directory(const ClusterConfig& cluster, const NodeConfig& node) {
  if (node.role == Role::kOrbital) {
    fs::create_directory(get_inbox_path(node));
    // Staged directories inherit its write permission, which takes effect once they move to the inbox.
    mkdir(get_staging_path(node).c_str(), 0722);  // The store repeats this, and reports an error.
  }
  remove_shared_write(node);
  for (const Path& path : fs::directory_iterator(node.data_directory)) {
    if (path == get_inbox_path(node) || contains_path(path, cluster.archive.store)) continue;
    remove_permissions(path, path == get_staging_path(node) ? kSharedAccess & ~kSharedWrite : kSharedAccess);
  }
}

// A job can keep a descriptor of a directory that moves to staging/, and bases/inbox/ links its files.
PosixFileSystemOptions create_file_system_options(const NodeConfig& node, Duration sync_delay) {
  PosixFileSystemOptions options{.sync_delay = sync_delay,
                                 .private_directory = node.data_directory,
                                 .shared_directory = get_inbox_path(node)};
  if (node.role == Role::kOrbital) {
    options.untrusted_directories = {get_inbox_path(node), get_staging_path(node),
                                     node.data_directory / "bases" / "inbox"};
  }
  return options;
}

}  // namespace obt
