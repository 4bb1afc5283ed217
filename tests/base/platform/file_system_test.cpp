// The FileSystem contract, on the real and on the simulated disk.
#include <gmock/gmock.h>

#include "base/core/file_operations.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"
#include "base/simulation/simulated_file_system.h"

namespace obt {
namespace {

auto match_thrown_code(ErrorCode code) {
  return testing::Throws<Error>(testing::Property(&Error::get_code, code));
}

class FileSystemTest : public testing::TestWithParam<bool> {
 protected:
  FileSystemTest() { create_directories_durably(disk, directory); }

  void write_text(const Path& name, std::string_view text) {
    replace_file_durably(disk, directory / name, as_bytes(text));
  }
  std::string read_text(const Path& name) {
    return std::string(as_text(read_whole_file(disk, directory / name)));
  }

  TemporaryDirectory temporary_directory;
  PosixFileSystem real_disk;
  SimulatedFileSystem simulated_disk;
  FileSystem& disk = GetParam() ? static_cast<FileSystem&>(real_disk) : simulated_disk;
  const Path directory = temporary_directory.get_path() / "a/b/";
};

TEST_P(FileSystemTest, ReplacesAndListsFiles) {
  write_text("y", "first");
  write_text("y", "2nd");
  write_text("x", "");
  EXPECT_EQ(read_text("y"), "2nd");
  EXPECT_THAT(disk.list_directory(directory), testing::ElementsAre("x", "y"));
  EXPECT_EQ(disk.get_status(directory / "y")->size_bytes, 3);
  EXPECT_TRUE(disk.get_status(directory)->is_directory);
}

TEST_P(FileSystemTest, ReportsMissingAndExistingPaths) {
  write_text("x", "x");
  write_text("y", "y");
  EXPECT_FALSE(disk.get_status(directory / "missing"));
  EXPECT_THAT([&] { read_text("missing"); }, match_thrown_code(ErrorCode::kNotFound));
  EXPECT_THAT([&] { disk.list_directory(directory / "missing"); }, match_thrown_code(ErrorCode::kNotFound));
  EXPECT_THAT([&] { disk.open_file(directory / "x", OpenMode::kCreateExclusive, CacheMode::kBuffered); },
              match_thrown_code(ErrorCode::kAlreadyExists));
  EXPECT_THAT([&] { disk.rename_path(directory / "x", directory / "y", RenameMode::kNoReplace); },
              match_thrown_code(ErrorCode::kAlreadyExists));
  EXPECT_EQ(read_text("y"), "y");
}

TEST_P(FileSystemTest, CountsHardLinks) {
  write_text("x", "shared");
  ASSERT_TRUE(disk.create_hard_link(directory / "x", directory / "y"));
  EXPECT_EQ(disk.get_status(directory / "x")->link_count, 2);
  disk.remove_path(directory / "x");
  disk.remove_path(directory / "x");
  EXPECT_EQ(disk.get_status(directory / "y")->link_count, 1);
  EXPECT_EQ(read_text("y"), "shared");
}

TEST_P(FileSystemTest, DirectReadSeesHolesAndStopsAtTheEndOfTheFile) {
  write_text("x", std::string(kDirectIoAlignment + 5, 'x'));
  const auto file = disk.open_file(directory / "x", OpenMode::kReadWrite, CacheMode::kDirect);
  file->punch_hole({0, kDirectIoAlignment});
  const Buffer buffer = Buffer::allocate_aligned(3 * kDirectIoAlignment);
  const std::size_t count = file->read_at(0, buffer.get_view());
  EXPECT_EQ(as_text(buffer.get_view().first(count)), std::string(kDirectIoAlignment, '\0') + "xxxxx");
}

INSTANTIATE_TEST_SUITE_P(IsRealDisk, FileSystemTest, testing::Bool());

TEST(FileOperationsTest, ResultsSurviveAPowerLoss) {
  SimulatedFileSystem disk;
  disk.create_directory("/a");  // As an interrupted call leaves it.
  create_directories_durably(disk, "/a/b/c");
  replace_file_durably(disk, "/a/b/c/x", as_bytes("text"));
  disk.simulate_power_loss(PowerLossMode::kDropAll);
  EXPECT_EQ(as_text(read_whole_file(disk, "/a/b/c/x")), "text");
}

}  // namespace
}  // namespace obt
