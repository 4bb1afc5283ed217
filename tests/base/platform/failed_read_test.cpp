// Only a block that keeps failing on a working disk is damage.
#include "base/platform/failed_read.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

#include "base/core/block_io.h"
#include "base/core/temporary_directory.h"

namespace obt {
namespace {

enum class ReadResult { kIntact, kUnavailable, kBadSector, kUnreadableFile };

class FailedReadTest : public testing::Test {
 protected:
  // is_failing(block_index) decides each read of the file. The other files of its directory are real.
  ReadResult repeat_read(const std::function<bool(std::uint64_t)>& is_failing, int error_number = EIO) {
    const auto read_block = [&](std::uint64_t offset, MutableByteView bytes) -> ssize_t {
      errno = error_number;
      if (is_failing(offset / kDiskBlockBytes)) return -1;
      const std::size_t count = std::min(bytes.size(), content.size() - offset);
      std::copy_n(&content[offset], count, bytes.data());
      return static_cast<ssize_t>(count);
    };
    Bytes bytes(content.size() + 10);
    try {
      bytes.resize(repeat_failed_read({path, content.size(), read_block}, 1, bytes));
      EXPECT_EQ(bytes, Bytes(content.begin() + 1, content.end()));
      return ReadResult::kIntact;
    } catch (const UnreadableDataError& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kMalformedData);
      return error.is_whole_file ? ReadResult::kUnreadableFile : ReadResult::kBadSector;
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kIo);
      return ReadResult::kUnavailable;
    }
  }

  void create_control_file() const { std::ofstream(directory.get_path() / "control") << "content"; }

  const TemporaryDirectory directory;
  Path path = directory.get_path() / "file";
  Bytes content = Bytes(8 * kDiskBlockBytes - 5, 1);
};

TEST_F(FailedReadTest, ConfirmsAnyRunOfBadSectors) {
  for (std::uint64_t begin = 0; begin < 8; ++begin) {
    for (std::uint64_t end = begin + 1; end <= 8 && end - begin < 8; ++end) {
      EXPECT_EQ(repeat_read([&](std::uint64_t index) { return index >= begin && index < end; }),
                ReadResult::kBadSector);
    }
  }
}

TEST_F(FailedReadTest, NoRunOfFailedReadsIsDamage) {
  path = directory.get_path() / "missing/file";  // No other file is readable.
  for (int first_index = 0; first_index < 10; ++first_index) {
    for (int failure_count = 1; failure_count < 40; ++failure_count) {
      const ReadResult result = repeat_read([&, read_index = -1](std::uint64_t) mutable {
        ++read_index;
        return read_index >= first_index && read_index < first_index + failure_count;
      });
      EXPECT_TRUE(result == ReadResult::kIntact || result == ReadResult::kUnavailable) << failure_count;
    }
  }
}

TEST_F(FailedReadTest, ReadableHoleDoesNotProveThatTheDiskWorks) {
  path = directory.get_path() / "missing/file";
  std::fill(content.begin() + kDiskBlockBytes, content.end(), 0);
  EXPECT_EQ(repeat_read([](std::uint64_t index) { return index == 0; }), ReadResult::kUnavailable);
}

TEST_F(FailedReadTest, WaitsForAFileWithoutAReadableBlock) {
  create_control_file();
  EXPECT_EQ(repeat_read([count = 0](std::uint64_t) mutable { return ++count < 8; }), ReadResult::kIntact);
  EXPECT_EQ(repeat_read([](std::uint64_t) { return true; }), ReadResult::kUnreadableFile);
}

TEST_F(FailedReadTest, OtherErrorsAreNoDamage) {
  create_control_file();
  for (const int error_number : {EACCES, ESTALE, ETIMEDOUT, ENOMEM})
    EXPECT_EQ(repeat_read([](std::uint64_t index) { return index == 3; }, error_number),
              ReadResult::kUnavailable);
}

long count_device_reads() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock;
}

TEST(UncachedReadTest, ReadsTheDeviceAlthoughThePageIsMapped) {
  const TemporaryDirectory directory;
  const Path path = directory.get_path() / "file";
  std::ofstream(path) << std::string(kDiskBlockBytes - 1, 'a') << 'b';
  const Buffer block = Buffer::allocate_aligned(kDiskBlockBytes);
  const int direct_descriptor = open(path.c_str(), O_RDONLY | O_DIRECT | O_CLOEXEC);
  long read_count = count_device_reads();
  const bool is_counted = pread(direct_descriptor, block.get_view().data(), kDiskBlockBytes, 0) > 0 &&
                          count_device_reads() > read_count;
  close(direct_descriptor);
  if (!is_counted) GTEST_SKIP() << "the file system counts no direct reads";

  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  void* mapping = mmap(nullptr, kDiskBlockBytes, PROT_READ, MAP_SHARED | MAP_POPULATE, descriptor, 0);
  read_count = count_device_reads();
  EXPECT_EQ(read_uncached_block(descriptor, kDiskBlockBytes - 1, block.get_view().first(1)), 1);
  EXPECT_GT(count_device_reads(), read_count);
  EXPECT_EQ(block.get_view()[0], 'b');
  munmap(mapping, kDiskBlockBytes);
  close(descriptor);
}

}  // namespace
}  // namespace obt
