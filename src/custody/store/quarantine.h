// The directory for files that the store cannot account for. Only an operator deletes them.
#pragma once

#include "base/core/file_system.h"

namespace obt {

// Methods block. Each call that adds files puts them, durably, in a new numbered subdirectory.
class Quarantine {
 public:
  Quarantine(FileSystem& file_system, const Path& data_directory)
      : file_system_(file_system), directory_(data_directory / "quarantine") {}

  const Path& get_directory() const { return directory_; }
  void move_files(const std::vector<Path>& paths) const;
  void link_files(std::vector<Path> paths) const;  // For files that stay in use. Skips those already linked.
  bool has_files() const;

 private:
  Path create_subdirectory() const;

  FileSystem& file_system_;
  Path directory_;
};

}  // namespace obt
