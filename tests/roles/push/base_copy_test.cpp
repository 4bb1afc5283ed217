#include "roles/orbital/bases/base_copy.h"

#include <gtest/gtest.h>

#include "archive/publication/intercepted_file_system.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"

namespace obt {
namespace {

// A push that finds the disk full waits only for bytes that are accounted for.
TEST(BaseCopyTest, CountsItsBytesUntilTheDiskHasThemBack) {
  const TemporaryDirectory directory;
  PosixFileSystem disk;
  InterceptedFileSystem file_system(disk);
  BaseCopy copy(file_system, directory.get_path() / "copy", /*limit_bytes=*/1500);
  copy.write_range(0, Bytes(1000));
  std::vector<std::uint64_t> counts;
  file_system.before_removal =
      file_system.before_sync = [&](const Path&) { counts.push_back(copy.get_written_bytes()); };
  copy.write_range(1000, Bytes(1000));
  EXPECT_EQ(counts, std::vector<std::uint64_t>(3, 1000));
  EXPECT_TRUE(copy.is_discarded());
  EXPECT_EQ(copy.get_written_bytes(), 0);
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace obt
