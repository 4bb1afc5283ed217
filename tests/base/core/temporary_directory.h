// A real directory that is deleted with its content on destruction.
#pragma once

#include <cstdlib>

#include "base/core/error.h"
#include "base/core/file_system.h"

namespace obt {

class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(const Path& parent = std::filesystem::temp_directory_path()) {
    std::string name = parent / "obt-XXXXXX";
    if (!mkdtemp(name.data()))
      throw Error(ErrorCode::kIo, "cannot create a directory in {}", parent.string());
    path_ = name;
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const Path& get_path() const { return path_; }

 private:
  Path path_;
};

}  // namespace obt
