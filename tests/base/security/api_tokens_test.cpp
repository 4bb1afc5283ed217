#include "base/security/api_tokens.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "base/core/block_io.h"
#include "base/core/error.h"
#include "base/core/file_operations.h"
#include "base/core/temporary_directory.h"
#include "base/platform/posix_file_system.h"

namespace obt {
namespace {

std::vector<std::string> list_names(const TokenStore& store) {
  std::vector<std::string> names;
  for (const ApiToken& token : store.list_tokens()) names.push_back(token.name);
  return names;
}

class TokenStoreTest : public testing::Test {
 protected:
  TokenStore open_store(bool is_legacy_file_valid = true) {
    return {disk, path, [=](const Path&, std::string_view) { return is_legacy_file_valid; }};
  }

  void write_legacy_file() {
    open_store().create_token({"job"});
    auto document = nlohmann::json::parse(read_mirrored_file(disk, path));
    document.erase("inode");
    replace_file_durably(disk, path, encode_mirrored_file(as_bytes(document.dump())));
    disk.remove_path(path.string() + ".upgraded");
  }

  TemporaryDirectory directory;
  PosixFileSystem disk;
  const Path path = directory.get_path() / "api_tokens";
  const Path backup_path = directory.get_path() / "backup";
};

TEST_F(TokenStoreTest, OldDiskRevokesItsTokensAndThoseThatTheyCreated) {
  const std::string secret = open_store().create_token({"restored", TokenRole::kAdmin});
  TokenStore store = open_store();
  store.create_token({"by-restored"}, "restored");
  store.create_token({"fresh", TokenRole::kAdmin});
  store.create_token({"by-fresh"}, "fresh");

  store.revoke_restored_tokens("first");
  EXPECT_FALSE(store.find_token(secret));
  EXPECT_THROW(store.create_token({"late"}, "restored"), Error);

  TokenStore restarted_store = open_store();
  restarted_store.revoke_restored_tokens("first");
  EXPECT_THAT(list_names(restarted_store), testing::ElementsAre("by-fresh", "fresh"));
  restarted_store.revoke_restored_tokens("second");
  EXPECT_THAT(list_names(restarted_store), testing::IsEmpty());
}

TEST_F(TokenStoreTest, CopyOntoTheCurrentInodeRestoresNoToken) {
  open_store().create_token({"job"});
  std::filesystem::copy_file(path, backup_path);
  open_store().revoke_token("job");
  std::filesystem::copy_file(backup_path, path, std::filesystem::copy_options::overwrite_existing);
  EXPECT_THAT(list_names(open_store()), testing::IsEmpty());
}

TEST_F(TokenStoreTest, HardLinkRestoresNoToken) {
  open_store().create_token({"job"});
  std::filesystem::create_hard_link(path, backup_path);
  EXPECT_THAT(list_names(open_store()), testing::ElementsAre("job"));
  open_store().revoke_token("job");
  std::filesystem::rename(backup_path, path);
  EXPECT_THAT(list_names(open_store()), testing::IsEmpty());
}

TEST_F(TokenStoreTest, UpgradeKeepsTokensOnce) {
  write_legacy_file();
  std::filesystem::copy_file(path, backup_path);
  EXPECT_THAT(list_names(open_store()), testing::ElementsAre("job"));
  EXPECT_THAT(list_names(open_store(/*is_legacy_file_valid=*/false)), testing::ElementsAre("job"));
  open_store().revoke_token("job");
  std::filesystem::rename(backup_path, path);
  EXPECT_THAT(list_names(open_store()), testing::IsEmpty());
}

TEST_F(TokenStoreTest, UpgradeRevokesTheTokensOfAnInvalidFile) {
  write_legacy_file();
  EXPECT_THAT(list_names(open_store(/*is_legacy_file_valid=*/false)), testing::IsEmpty());
  EXPECT_THAT(list_names(open_store()), testing::IsEmpty());
}

}  // namespace
}  // namespace obt
