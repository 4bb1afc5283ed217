// Helpers for tests of file readers.
#pragma once

#include <gmock/gmock.h>

#include <fstream>

#include "base/core/error.h"
#include "base/core/temporary_directory.h"

namespace obt {

class TemporaryTextFile {
 public:
  explicit TemporaryTextFile(std::string_view text) { std::ofstream(path_, std::ios::binary) << text; }
  const Path& get_path() const { return path_; }

 private:
  TemporaryDirectory directory_;
  Path path_ = directory_.get_path() / "input";
};

inline auto throws_error_with(const std::string& expected_text) {
  return testing::ThrowsMessage<Error>(testing::HasSubstr(expected_text));
}

}  // namespace obt
