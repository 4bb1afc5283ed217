#include "base/core/file_operations.h"

namespace obt {
namespace {

Path get_parent_directory(const Path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

}  // namespace

void create_directories_durably(FileSystem& file_system, const Path& path) {
  const Path parent = get_parent_directory(path);
  if (parent == path) return;
  if (!path.has_filename()) return create_directories_durably(file_system, parent);  // A trailing '/'.
  if (!file_system.get_status(path)) {
    // The parent is durable before the child exists, so an existing directory needs only its own entry
    // synced.
    create_directories_durably(file_system, parent);
    file_system.create_directory(path);
  }
  file_system.sync_directory(parent);
}

Bytes read_whole_file(FileSystem& file_system, const Path& path) {
  const auto file = file_system.open_file(path, OpenMode::kRead, CacheMode::kBuffered);
  Bytes bytes(file->get_size());
  bytes.resize(file->read_at(0, bytes));
  return bytes;
}

void replace_file_durably(FileSystem& file_system, const Path& path, ByteView bytes) {
  const Path temporary_path = path.string() + ".tmp";
  file_system.remove_path(temporary_path);
  const auto file = file_system.open_file(temporary_path, OpenMode::kCreateExclusive, CacheMode::kBuffered);
  file->write_at(0, bytes);
  file->sync_data();
  file_system.rename_path(temporary_path, path, RenameMode::kReplace);
  file_system.sync_directory(get_parent_directory(path));
}

}  // namespace obt
