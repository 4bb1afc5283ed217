#include "archive/object_store/directory/hard_links.h"

#include "base/core/error.h"
#include "base/core/file_operations.h"
#include "format/content/bulk_file.h"

namespace obt {
namespace {

void write_copy(FileSystem& file_system, const Path& path, const Path& copy_path, OpenMode mode) {
  create_directories_durably(file_system, copy_path.parent_path());
  const auto copy = file_system.open_file(copy_path, mode, CacheMode::kBuffered);
  std::uint64_t offset = 0;
  BulkReader(file_system, path, CacheMode::kDirect).read_to_end([&](ByteView bytes) {
    copy->write_at(offset, bytes);
    offset += bytes.size();
  });
  copy->sync_data();
}

}  // namespace

void unshare_files(FileSystem& file_system, const Path& path, const Path& temporary_path) {
  const FileStatus status = file_system.get_status(path).value_or(FileStatus());
  if (status.is_directory) {
    for (const std::string& name : file_system.list_directory(path))
      unshare_files(file_system, path / name, temporary_path);
    return;
  }
  if (status.link_count == 1 || status.is_special) return;
  // Publications need space too.
  if (file_system.get_available_bytes(path.parent_path()) < 2 * status.size_bytes) {
    throw Error(ErrorCode::kStorageExhausted,
                "{} shares its blocks with a visible file, and a copy needs {} free bytes", path.string(),
                2 * status.size_bytes);
  }
  try {
    write_copy(file_system, path, temporary_path,
               status.is_executable ? OpenMode::kCreateExecutable : OpenMode::kCreateExclusive);
    // A repair may have replaced the file meanwhile.
    if (file_system.get_status(path).value_or(FileStatus()).link_count == 1)
      return file_system.remove_path(temporary_path);
    file_system.rename_path(temporary_path, path, RenameMode::kReplace);
  } catch (const Error&) {
    file_system.remove_path(temporary_path);
    throw;
  }
  file_system.sync_directory(path.parent_path());
}

}  // namespace obt
