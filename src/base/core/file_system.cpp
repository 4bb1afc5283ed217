#include "base/core/file_system.h"

namespace obt {

void FileSystem::sync_paths(std::span<const Path> files, std::span<const Path> directories) {
  for (const Path& path : files) open_file(path, OpenMode::kRead, CacheMode::kBuffered)->sync_data();
  for (const Path& path : directories) sync_directory(path);
}

}  // namespace obt
