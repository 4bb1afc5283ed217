#include "programs/cli/upload.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>

#include "base/core/temporary_directory.h"
#include "base/platform/file_descriptor.h"
#include "programs/cli/source_version.h"

namespace obt {
namespace {

constexpr std::size_t kFileBytes = kMebibyte;

// File times advance in clock ticks.
void wait_for_new_change_time(const Path& directory) {
  const Path clock_path = directory / "clock";
  const auto read_file_clock = [&] {
    std::ofstream(clock_path) << "tick";
    return std::filesystem::last_write_time(clock_path);
  };
  for (const auto start_time = read_file_clock(); read_file_clock() == start_time;) continue;
}

// Reads the upload as a node on the same machine does. Returns the CRC that the node would report.
std::uint64_t read_local_source(const LocalSource& source) {
  std::uint64_t crc = 0;
  source.write_parts([&](ByteView bytes) { crc = compute_crc64(bytes, crc); },
                     [&](int descriptor, Range range) {
                       Bytes bytes(range.size());
                       EXPECT_EQ(pread(descriptor, bytes.data(), bytes.size(), range.begin), bytes.size());
                       crc = compute_crc64(bytes, crc);
                     });
  return source.needs_crc ? crc : 0;
}

// The parameter says whether the upload is the file's directory.
class MappedUploadTest : public testing::TestWithParam<bool> {
 protected:
  MappedUploadTest() {
    const FileDescriptor file(open(path_.c_str(), O_RDWR | O_CREAT, 0600), "create the file");
    check_system_call(ftruncate(file.get(), kFileBytes), "resize the file");
    mapping_ = static_cast<std::uint8_t*>(
        mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0));
    std::fill_n(mapping_, kFileBytes, 1);
    upload_ = open_upload(GetParam() ? directory_.get_path() : path_);
  }
  ~MappedUploadTest() override { munmap(mapping_, kFileBytes); }

  void read_upload(std::uint64_t end_offset) {
    Bytes chunk(4096);
    while (bytes_.size() < end_offset) {
      const std::size_t size = upload_.source(chunk);
      ASSERT_GT(size, 0);
      bytes_.insert(bytes_.end(), chunk.data(), chunk.data() + size);
    }
  }

  TemporaryDirectory directory_;
  Path path_ = directory_.get_path() / "state.bin";
  std::uint8_t* mapping_ = nullptr;
  Upload upload_;
  Bytes bytes_;
};

TEST_P(MappedUploadTest, FailsBeforeItsLastByteIfTheMappingIsWritten) {
  read_upload(kFileBytes / 2);
  std::fill_n(mapping_, kFileBytes, 2);
  EXPECT_THROW(read_upload(*upload_.size_bytes), Error);
  EXPECT_LT(bytes_.size(), *upload_.size_bytes);
}

TEST_P(MappedUploadTest, SucceedsIfTheMappingIsIdle) {
  read_upload(*upload_.size_bytes);
  EXPECT_EQ(bytes_.size(), *upload_.size_bytes);
  EXPECT_EQ(std::ranges::count(bytes_, 1), kFileBytes);
  EXPECT_EQ(upload_.source(bytes_), 0);
}

TEST_P(MappedUploadTest, LocalBodyIsConfirmedOnlyIfTheMappingIsIdle) {
  if (!upload_.local_source) GTEST_SKIP() << path_ << " is not on a local file system";
  const std::uint64_t crc = read_local_source(*upload_.local_source);
  EXPECT_NO_THROW(upload_.local_source->confirm_content(crc));
  mapping_[kFileBytes / 2] = 2;
  EXPECT_THROW(upload_.local_source->confirm_content(crc), Error);
}

INSTANTIATE_TEST_SUITE_P(FileOrDirectory, MappedUploadTest, testing::Bool());

TEST(DirectoryUploadTest, FailsIfAMemberIsReplacedByOneOfEqualSizeAndTime) {
  const TemporaryDirectory directory;
  const auto write_files = [&](char content) {
    for (const char* name : {"a", "b"}) {
      const Path temporary_path = directory.get_path() / "temporary";
      std::ofstream(temporary_path) << std::string(kFileBytes, content);
      std::filesystem::last_write_time(temporary_path, {});
      std::filesystem::rename(temporary_path, directory.get_path() / name);
    }
  };
  write_files('1');
  const Upload upload = open_upload(directory.get_path());
  Bytes chunk(4096);
  for (std::size_t offset = 0; offset < kFileBytes / 2;) offset += upload.source(chunk);
  write_files('2');
  const auto read_remainder = [&] {
    while (upload.source(chunk) > 0) continue;
  };
  EXPECT_THROW(read_remainder(), Error);
}

TEST(DirectoryUploadTest, FailsIfAnUnreadMemberIsOverwrittenWithEqualSizeAndTime) {
  const TemporaryDirectory directory;
  const Path source_path = directory.get_path() / "source";
  std::filesystem::create_directory(source_path);
  const auto write_member = [&](const char* name, char content) {
    std::ofstream(source_path / name) << std::string(kFileBytes, content);
    std::filesystem::last_write_time(source_path / name, {});
  };
  write_member("a", '1');
  write_member("b", '1');
  const Upload upload = open_upload(source_path);
  Bytes chunk(4096);
  for (std::size_t offset = 0; offset < kFileBytes / 2;) offset += upload.source(chunk);
  wait_for_new_change_time(directory.get_path());
  write_member("b", '2');
  const auto read_remainder = [&] {
    while (upload.source(chunk) > 0) continue;
  };
  EXPECT_THROW(read_remainder(), Error);
}

// The parameter says whether the upload is the file's directory.
class HardLinkUploadTest : public testing::TestWithParam<bool> {
 protected:
  HardLinkUploadTest() {
    std::filesystem::create_directory(path_.parent_path());
    std::ofstream(path_) << std::string(kFileBytes, '\1');
    std::filesystem::create_hard_link(path_, link_path_);
    upload_ = open_upload(GetParam() ? path_.parent_path() : path_);
    read_upload(kFileBytes / 2);
    wait_for_new_change_time(directory_.get_path());
  }

  void read_upload(std::uint64_t end_offset) {
    Bytes chunk(4096);
    while (bytes_.size() < end_offset) {
      const std::size_t size = upload_.source(chunk);
      ASSERT_GT(size, 0);
      bytes_.insert(bytes_.end(), chunk.data(), chunk.data() + size);
    }
  }

  TemporaryDirectory directory_;
  Path path_ = directory_.get_path() / "step-2/frozen.bin";
  Path link_path_ = directory_.get_path() / "link";
  Upload upload_;
  Bytes bytes_;
};

TEST_P(HardLinkUploadTest, SucceedsIfAnotherLinkIsDeleted) {
  std::filesystem::remove(link_path_);
  read_upload(*upload_.size_bytes);
  EXPECT_EQ(std::ranges::count(bytes_, 1), kFileBytes);
}

TEST_P(HardLinkUploadTest, SucceedsIfAnotherLinkIsCreated) {
  std::filesystem::create_hard_link(path_, directory_.get_path() / "new-link");
  read_upload(*upload_.size_bytes);
  EXPECT_EQ(std::ranges::count(bytes_, 1), kFileBytes);
}

TEST_P(HardLinkUploadTest, FailsIfTheContentChangesAndTheModificationTimeIsRestored) {
  const auto modification_time = std::filesystem::last_write_time(path_);
  std::ofstream(link_path_, std::ios::in) << std::string(kFileBytes, '\2');
  std::filesystem::last_write_time(path_, modification_time);
  std::filesystem::remove(link_path_);
  EXPECT_THROW(read_upload(*upload_.size_bytes), Error);
  EXPECT_LT(bytes_.size(), *upload_.size_bytes);
}

TEST_P(HardLinkUploadTest, FailsIfANewMappingIsWrittenAndTheModificationTimeIsRestored) {
  const auto modification_time = std::filesystem::last_write_time(path_);
  {
    const FileDescriptor file(open(link_path_.c_str(), O_RDWR), "open the file");
    void* mapping = mmap(nullptr, kFileBytes, PROT_WRITE, MAP_SHARED, file.get(), 0);
    std::memset(mapping, 2, kFileBytes);
    munmap(mapping, kFileBytes);
  }
  std::filesystem::last_write_time(path_, modification_time);
  EXPECT_THROW(read_upload(*upload_.size_bytes), Error);
}

TEST_P(HardLinkUploadTest, FailsIfEveryLinkIsDeleted) {
  std::filesystem::remove(link_path_);
  std::filesystem::remove(path_);
  EXPECT_THROW(read_upload(*upload_.size_bytes), Error);
}

INSTANTIATE_TEST_SUITE_P(FileOrDirectory, HardLinkUploadTest, testing::Bool());

}  // namespace
}  // namespace obt
