#include "custody/store/quarantine.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/core/file_operations.h"

namespace obt {

void Quarantine::move_files(const std::vector<Path>& paths) const {
  if (paths.empty()) return;
  const Path subdirectory = create_subdirectory();
  for (const Path& path : paths) {
    file_system_.rename_path(path, subdirectory / path.filename(), RenameMode::kNoReplace);
  }
  file_system_.sync_directory(subdirectory);
  spdlog::error("event=payloads_quarantined directory={} file_count={}", subdirectory.string(), paths.size());
}

void Quarantine::link_files(std::vector<Path> paths) const {
  std::erase_if(paths, [&](const Path& path) {
    const std::optional<FileStatus> status = file_system_.get_status(path);
    return !status || status->size_bytes == 0 || (status->link_count > 1 && has_files());
  });
  if (paths.empty()) return;
  const Path subdirectory = create_subdirectory();
  for (const Path& path : paths) file_system_.create_hard_link(path, subdirectory / path.filename());
  file_system_.sync_directory(subdirectory);
  spdlog::error("event=journal_quarantined directory={} file_count={}", subdirectory.string(), paths.size());
}

bool Quarantine::has_files() const {
  return file_system_.get_status(directory_) && !file_system_.list_directory(directory_).empty();
}

Path Quarantine::create_subdirectory() const {
  std::uint64_t number = 1;
  while (file_system_.get_status(directory_ / std::to_string(number))) ++number;
  create_directories_durably(file_system_, directory_ / std::to_string(number));
  return directory_ / std::to_string(number);
}

}  // namespace obt
