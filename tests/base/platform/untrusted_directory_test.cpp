// No operation below an untrusted directory follows a symbolic link.
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <atomic>
#include <thread>

#include "base/core/file_operations.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"

namespace obt {
namespace {

namespace fs = std::filesystem;

auto match_thrown_code(ErrorCode code) {
  return testing::Throws<Error>(testing::Property(&Error::get_code, code));
}

class UntrustedDirectoryTest : public testing::Test {
 protected:
  UntrustedDirectoryTest() {
    fs::create_directories(root / "volume/stream");
    fs::create_directory_symlink("volume", inbox);  // An operator's link.
    fs::create_directory(secrets);
    replace_file_durably(disk, secrets / "key", as_bytes("secret"));
    replace_file_durably(disk, inbox / "stream/key", as_bytes("pulled"));
    fs::create_directory_symlink(secrets, inbox / "directory_link");
    fs::create_symlink(secrets / "key", inbox / "file_link");
  }
  ~UntrustedDirectoryTest() override {
    EXPECT_THAT(disk.list_directory(secrets), testing::ElementsAre("key"));
    EXPECT_EQ(read_text(secrets / "key"), "secret");
  }

  std::string read_text(const Path& path) { return std::string(as_text(read_whole_file(disk, path))); }

  TemporaryDirectory temporary_directory;
  const Path root = temporary_directory.get_path();
  const Path inbox = root / "inbox";
  const Path secrets = root / "inbox-secrets";
  PosixFileSystem disk{{.untrusted_directories = {inbox}}};
};

TEST_F(UntrustedDirectoryTest, ReadsOnlyRegularFiles) {
  ASSERT_EQ(mkfifo((inbox / "fifo").c_str(), 0600), 0);
  EXPECT_EQ(read_text(inbox / "stream//./key"), "pulled");
  for (const char* name : {"file_link", "directory_link/key", "/directory_link/./key", "fifo"})
    EXPECT_THAT([&] { read_text(inbox.string() + "/" + name); }, match_thrown_code(ErrorCode::kNotFound));
  EXPECT_THAT([&] { read_text(inbox / "../inbox-secrets/key"); },
              match_thrown_code(ErrorCode::kInvalidArgument));
}

TEST_F(UntrustedDirectoryTest, ReportsALinkAsASpecialFile) {
  EXPECT_TRUE(disk.get_status(inbox / "file_link")->is_special);
  EXPECT_TRUE(disk.get_status(inbox / "directory_link/")->is_special);
  EXPECT_FALSE(disk.get_status(inbox / "directory_link/key"));
  EXPECT_THAT([&] { disk.list_directory(inbox / "directory_link"); },
              match_thrown_code(ErrorCode::kNotFound));
  EXPECT_THAT([&] { disk.sync_directory(inbox / "directory_link"); },
              match_thrown_code(ErrorCode::kNotFound));
}

TEST_F(UntrustedDirectoryTest, ChangesNothingThroughALink) {
  const Path linked = inbox / "directory_link";
  const std::vector<std::function<void()>> operations = {
      [&] { disk.open_file(inbox / "file_link", OpenMode::kCreateIfMissing, CacheMode::kBuffered); },
      [&] { disk.open_file(linked / "new", OpenMode::kCreateExclusive, CacheMode::kBuffered); },
      [&] { disk.create_directory(linked / "new"); },
      [&] { disk.rename_path(inbox / "stream", linked / "new", RenameMode::kReplace); },
      [&] { disk.rename_path(linked / "key", inbox / "new", RenameMode::kReplace); },
      [&] { disk.create_hard_link(inbox / "stream/key", linked / "new"); },
      [&] { disk.create_hard_link(linked / "key", inbox / "new"); },
      [&] { disk.create_hard_link(inbox / "file_link", inbox / "new"); }};
  for (const auto& operation : operations) EXPECT_THAT(operation, match_thrown_code(ErrorCode::kNotFound));
  EXPECT_FALSE(disk.get_status(inbox / "new"));
  EXPECT_THAT([&] { disk.create_hard_link(inbox / "stream/key", root / "trusted"); },
              match_thrown_code(ErrorCode::kInvalidArgument));
}

TEST_F(UntrustedDirectoryTest, RemovesLinksAndNotTheirTargets) {
  fs::create_directory_symlink(secrets, inbox / "stream/link");
  for (const char* name : {"directory_link/key", "directory_link/", "file_link", "stream"})
    disk.remove_path(inbox / name);
  EXPECT_THAT(disk.list_directory(inbox), testing::IsEmpty());
}

TEST_F(UntrustedDirectoryTest, IsNotRedirectedByConcurrentRenames) {
  std::atomic<bool> should_stop = false;
  std::thread job([&] {
    while (!should_stop) {
      for (const char* name : {"stream", "directory_link"}) {
        fs::rename(inbox / name, inbox / "current");
        fs::rename(inbox / "current", inbox / name);
      }
    }
  });
  for (int index = 0; index < 20'000; ++index) {
    try {
      EXPECT_EQ(read_text(inbox / "current/key"), "pulled");
    } catch (const Error& error) {
      EXPECT_EQ(error.get_code(), ErrorCode::kNotFound);
    }
  }
  should_stop = true;
  job.join();
}

}  // namespace
}  // namespace obt
