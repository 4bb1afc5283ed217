#include "programs/cli/download_files.h"

#include <gtest/gtest.h>

#include <fstream>
#include <numeric>
#include <random>

#include "base/core/temporary_directory.h"

namespace obt {
namespace {

class DownloadFilesTest : public testing::Test {
 protected:
  DownloadFilesTest() {
    std::filesystem::create_directories(root_ / "source/nested");
    std::minstd_rand random;
    for (const auto& [name, size_bytes] :
         {std::pair("a", 300'001), {"b", 10}, {"c", 524'288}, {"nested/d", 0}, {"script", 300'000}}) {
      std::string content(size_bytes, '\0');
      std::ranges::generate(content, std::ref(random));
      std::ofstream(root_ / "source" / name) << content;
    }
    permissions(root_ / "source/script", std::filesystem::perms::owner_all);
    archive_ = pack_directory(root_ / "source");
  }

  Bytes pack_directory(const Path& directory) {
    Bytes archive;
    TarPacker(file_system_, directory).write_archive([&](ByteView bytes) {
      archive.insert(archive.end(), bytes.begin(), bytes.end());
    });
    return archive;
  }

  TemporaryDirectory directory_;
  const Path root_ = directory_.get_path();
  PosixFileSystem file_system_;
  Bytes archive_;
};

TEST_F(DownloadFilesTest, ResumesAtAnyOffsetAndUnpacksTheSameFiles) {
  std::size_t offset = 0;
  for (const std::size_t end : {100UL, 512UL, 5000UL, 300'513UL, 300'600UL, 700'000UL, archive_.size()}) {
    DownloadFiles files(root_ / "download", /*is_archive=*/true);
    Bytes stored_bytes;
    files.read_stored_bytes(
        [&](ByteView bytes) { std::ranges::copy(bytes, std::back_inserter(stored_bytes)); });
    ASSERT_TRUE(std::ranges::equal(stored_bytes, ByteView(archive_).first(offset))) << offset;
    files.append_bytes(ByteView(archive_).subspan(offset, end - offset));
    offset = end;
    if (end == archive_.size()) files.unpack_archive(root_ / "unpacked");
  }
  EXPECT_TRUE(pack_directory(root_ / "unpacked") == archive_);
}

// Old archivers marked a directory only by a final slash, and readers ignore its size.
TEST_F(DownloadFilesTest, UnpacksMembersWhoseHeadersLieWithinAMistakenOne) {
  constexpr std::size_t kChecksumOffset = 148;
  Bytes header(archive_.begin(), archive_.begin() + kTarBlockBytes);
  std::ranges::copy(std::string_view("nested/"), header.begin());
  std::fill_n(&header[kChecksumOffset], 8, ' ');
  fmt::format_to(&header[kChecksumOffset], "{:06o}", std::accumulate(header.begin(), header.end(), 0));
  DownloadFiles files(root_ / "download", /*is_archive=*/true);
  files.append_bytes(header);
  files.append_bytes(archive_);
  files.unpack_archive(root_ / "unpacked");
  EXPECT_TRUE(pack_directory(root_ / "unpacked") == archive_);
}

}  // namespace
}  // namespace obt
